package dev.convoy.server.statement;

import dev.convoy.types.SqlState;
import java.io.IOException;
import java.io.InputStream;

/** What a running statement may exchange with its client. */
public interface ClientChannel {
  /** Sends a notice if {@code state} is 00000 or 42622, else a warning. */
  void sendNotice(SqlState state, String message);

  /** Returns whether the statements are those of a subscription, which may change its tables. */
  default boolean isSubscriber() {
    return false;
  }

  /** Asks for the data of COPY FROM STDIN. */
  InputStream openCopyInput(int columnCount, boolean isBinary) throws IOException;
}
