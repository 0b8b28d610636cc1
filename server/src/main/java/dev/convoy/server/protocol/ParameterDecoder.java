package dev.convoy.server.protocol;

import dev.convoy.plan.expression.Constant;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the values of a Bind message. The types oid, name and "char" are read as bigint and text.
 */
final class ParameterDecoder {
  private static final int OID_TYPE_OID = 26;
  private static final Map<Integer, SqlType> SUBSTITUTES =
      Map.of(
          18,
          SqlType.TEXT,
          19,
          SqlType.TEXT,
          OID_TYPE_OID,
          SqlType.BIGINT,
          1002,
          SqlType.createArray(SqlType.TEXT),
          1003,
          SqlType.createArray(SqlType.TEXT),
          1028,
          SqlType.createArray(SqlType.BIGINT));

  private ParameterDecoder() {}

  static SqlType getType(int oid) {
    SqlType substitute = SUBSTITUTES.get(oid);
    return substitute != null ? substitute : PostgresTypes.getType(oid);
  }

  static Constant decodeValue(
      PreparedQuery query,
      int index,
      byte @Nullable [] bytes,
      boolean isBinary,
      EvaluationContext context) {
    SqlType type = query.getParameterType(index);
    if (bytes == null) {
      return new Constant(type, null);
    }
    if (!isBinary) {
      return new Constant(type, TextFormat.parse(type, Message.decodeText(bytes), context));
    }
    return new Constant(
        type,
        query.getParameterOid(index) == OID_TYPE_OID
            ? Integer.toUnsignedLong(((Long) BinaryFormat.parse(SqlType.INTEGER, bytes)).intValue())
            : BinaryFormat.parse(type, bytes));
  }
}
