package dev.convoy.server.protocol;

import dev.convoy.runtime.SessionScheduler;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.session.Session;
import dev.convoy.server.settings.Setting;
import java.util.function.Supplier;

/** Decodes the fields of large messages with a CPU permit, and within the statement's timeout. */
record MessageDecoder(Session session, SessionScheduler scheduler) {
  private static final int MIN_LARGE_BYTES = 64 << 10;

  /** Calls {@code decoding}, which reads a field of {@code message}. */
  <T> T decodeField(Message message, Supplier<T> decoding) {
    if (message.getByteCount() < MIN_LARGE_BYTES) {
      return decoding.get();
    }
    Canceller canceller = session.getActivity().getCanceller();
    return canceller.callInCommand(
        session.getSettings().getMilliseconds(Setting.STATEMENT_TIMEOUT),
        () -> scheduler.callWithPermit(canceller::checkCancellation, decoding));
  }
}
