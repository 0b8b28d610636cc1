package dev.convoy.transport;

/** A named kind of message. Both types are encodable by {@link RecordCodec}. */
public record Endpoint<Q, R>(
    String name, TrafficClass trafficClass, Class<Q> requestType, Class<R> responseType) {
  /** Returns an endpoint whose messages get no reply. */
  public static <M> Endpoint<M, Void> createOneWay(
      String name, TrafficClass trafficClass, Class<M> messageType) {
    return new Endpoint<>(name, trafficClass, messageType, Void.class);
  }
}
