package dev.convoy.server.settings;

/** The maximum size of a written row, in bytes. */
public final class RowSizeLimit {
  public static final int DEFAULT_BYTES = 64 << 20;

  /** The size of a message between nodes, in which any row of a backup has been sent. */
  private static final int RESTORE_BYTES = 256 << 20;

  /**
   * Every replica holds several copies of a row while it logs or compacts it, and cannot refuse to.
   */
  private static final long HEAP_SHARE_BYTES = Runtime.getRuntime().maxMemory() / 12;

  private RowSizeLimit() {}

  /** Returns the limit on a node with enough memory. */
  public static int getLimit(Settings settings) {
    return settings.isEnabled(Setting.ALLOW_LARGE_ROWS) ? RESTORE_BYTES : DEFAULT_BYTES;
  }

  public static long getNodeLimit(Settings settings) {
    return Math.min(getLimit(settings), HEAP_SHARE_BYTES);
  }
}
