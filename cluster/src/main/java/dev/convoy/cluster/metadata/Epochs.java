package dev.convoy.cluster.metadata;

/** An epoch packs a cluster-wide registration number with the id of the gateway's node. */
public final class Epochs {
  public static final int MAX_NODE_ID = 0xFFFF;
  private static final int NODE_ID_BITS = 16;

  private Epochs() {}

  static long createEpoch(long registrationNumber, int nodeId) {
    return registrationNumber << NODE_ID_BITS | nodeId;
  }

  public static long getRegistrationNumber(long epoch) {
    return epoch >>> NODE_ID_BITS;
  }

  public static int getNodeId(long epoch) {
    return (int) (epoch & MAX_NODE_ID);
  }
}
