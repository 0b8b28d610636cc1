package dev.convoy.server;

/** The three consecutive ports of a node. */
public record NodePorts(int sqlPort) {
  public static final int DEFAULT_SQL_PORT = 5544;
  public static final int COUNT = 3;

  public NodePorts {
    if (sqlPort < 1 || sqlPort + COUNT > 65_536) {
      throw new IllegalArgumentException(
          "port " + sqlPort + " is not between 1 and " + (65_536 - COUNT));
    }
  }

  public int getClusterPort() {
    return sqlPort + 1;
  }

  public int getHttpPort() {
    return sqlPort + 2;
  }
}
