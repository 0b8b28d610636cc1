package dev.convoy.simulation.network;

import dev.convoy.simulation.environment.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One end of a connection, with the data that it has sent and its receive buffer. */
public final class Link {
  /** In place of data, the end of the stream. */
  private static final byte[] END = new byte[0];

  private final Network network;
  private final SimulatedProcess process;
  private final int host;
  private final int number;
  private final Queue<Segment> segmentsInFlight = new ArrayDeque<>();
  private final List<byte[]> receivedData = new ArrayList<>();
  private Link peer;
  private Runnable inputListener = () -> {};
  private long lastArrivalNanos;
  private boolean isClosed;
  private boolean hasInputEnded;
  private boolean owesReset;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Segment(long arrivalNanos, byte[] data) {}

  Link(Network network, SimulatedProcess process, int host, int number) {
    this.network = network;
    this.process = process;
    this.host = host;
    this.number = number;
  }

  /** Breaks the connection, and drops the data in flight. */
  public void reset() {
    for (Link end : List.of(this, peer)) {
      end.segmentsInFlight.clear();
      end.enqueue(END);
    }
  }

  /** Holds back this end's further data. The other connections of its node overtake it. */
  public void stall(long durationNanos) {
    lastArrivalNanos =
        Math.max(lastArrivalNanos, network.getScheduler().getNanos() + durationNanos);
  }

  void pairWith(Link other) {
    peer = other;
    other.peer = this;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  int getHost() {
    return host;
  }

  boolean isBetweenNodes() {
    return host != Network.CLIENT_HOST && peer.host != Network.CLIENT_HOST;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** {@code listener} runs when data arrives or the input ends, and must not block. */
  void setInputListener(Runnable listener) {
    inputListener = listener;
  }

  List<byte[]> takeReceivedData() {
    List<byte[]> data = List.copyOf(receivedData);
    receivedData.clear();
    return data;
  }

  /** Returns whether nothing follows the data that has been received. */
  boolean hasInputEnded() {
    return hasInputEnded;
  }

  void send(byte[] data) {
    if (!isClosed && data.length > 0) {
      network.getScheduler().recordInTrace(data.length);
      enqueue(data);
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      enqueue(END);
    }
  }

  /** The peer learns of it only in reply to its next data. */
  void closeSilently() {
    isClosed = true;
    owesReset = true;
    segmentsInFlight.clear();
  }

  private void enqueue(byte[] data) {
    long now = network.getScheduler().getNanos();
    lastArrivalNanos =
        Math.max(lastArrivalNanos, now + (isBetweenNodes() ? network.drawDelayNanos() : 0));
    segmentsInFlight.add(new Segment(lastArrivalNanos, data));
    var _ = network.getScheduler().schedule(lastArrivalNanos - now, this::deliverDueData);
  }

  void deliverDueData() {
    while (!segmentsInFlight.isEmpty()
        && segmentsInFlight.element().arrivalNanos() <= network.getScheduler().getNanos()
        && !network.isBlocked(host, peer.host)) {
      byte[] data = segmentsInFlight.remove().data();
      if (data.length == 0) {
        network.removeLink(this);
      }
      peer.receive(data);
    }
  }

  private void receive(byte[] data) {
    if (owesReset) {
      owesReset = false;
      enqueue(END);
    } else if (!isClosed && !hasInputEnded) {
      if (data.length == 0) {
        hasInputEnded = true;
      } else {
        receivedData.add(data);
      }
      process.runAsProcess(inputListener);
    }
  }

  @Override
  public int hashCode() {
    return number;
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public String toString() {
    return "connection from node " + host + " to node " + peer.host;
  }
}
