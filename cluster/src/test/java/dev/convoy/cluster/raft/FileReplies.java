package dev.convoy.cluster.raft;

import java.util.concurrent.CompletableFuture;

/** Replies to {@link RaftProtocol#READ_FILE}, for the tests of other packages. */
public final class FileReplies {
  private FileReplies() {}

  /** Returns the reply of a peer whose snapshot lacks the requested file. */
  public static CompletableFuture<?> createMissingFileReply() {
    return CompletableFuture.completedFuture(new RaftProtocol.FileChunk(null));
  }
}
