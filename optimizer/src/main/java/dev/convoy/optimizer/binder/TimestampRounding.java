package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The cast to {@code time(p)}, {@code timestamp(p)} or {@code timestamptz(p)}, which rounds a tie
 * away from the year 2000 as PostgreSQL does.
 */
final class TimestampRounding {

  private TimestampRounding() {}

  static boolean isRounded(TypeName type) {
    return Set.of("time", "timestamp", "timestamptz").contains(type.name())
        && !type.isArray()
        && type.modifiers().size() == 1
        && type.modifiers().getFirst() < TypeResolver.MICROSECOND_PRECISION;
  }

  static SqlFunction createFunction(SqlType type, int precision) {
    if (type.equals(SqlType.TIME)) {
      // Unlike a direct cast, the text of an interval keeps 24:00:00.
      return new SqlFunction(
          List.of(type),
          "(round(extract(epoch FROM $1), " + precision + ") * INTERVAL '1 second')::text::time");
    }
    long step = Math.powExact(10L, TypeResolver.MICROSECOND_PRECISION - precision);
    return new SqlFunction(
        List.of(type),
        String.format(
            Locale.ROOT,
            """
      date_bin(INTERVAL '%d microseconds',
        $1 + CASE WHEN $1 < '2000-01-01 00:00+00' THEN INTERVAL '%d microseconds' ELSE INTERVAL '%d microseconds' END, '2000-01-01 00:00+00')""",
            step,
            step / 2 - 1,
            step / 2));
  }
}
