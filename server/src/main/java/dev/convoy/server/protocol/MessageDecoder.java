package dev.convoy.server.protocol;

import dev.convoy.runtime.SessionScheduler;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.session.Session;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.function.Supplier;

/** Decodes the fields of large messages with a CPU permit, and within the statement's timeout. */
record MessageDecoder(Session session, SessionScheduler scheduler) {
  private static final int MIN_LARGE_BYTES = 64 << 10;

  /** Calls {@code decoding}, which reads a field of {@code message}. */
  <T> T decodeField(Message message, Supplier<T> decoding) {
    return message.getByteCount() < MIN_LARGE_BYTES ? decoding.get() : decodeInCommand(decoding);
  }

  /** As {@link #decodeField}, for a value of {@code type}. A short numeric can expand to 54 kB. */
  <T> T decodeValue(Message message, SqlType type, Supplier<T> decoding) {
    SqlType elementType = type.elementType();
    return elementType != null && elementType.kind() == TypeKind.NUMERIC
        ? decodeInCommand(decoding)
        : decodeField(message, decoding);
  }

  private <T> T decodeInCommand(Supplier<T> decoding) {
    Canceller canceller = session.getActivity().getCanceller();
    return canceller.callInCommand(
        session.getSettings().getMilliseconds(Setting.STATEMENT_TIMEOUT),
        () -> scheduler.callWithPermit(canceller::checkCancellation, decoding));
  }
}
