package dev.convoy.server.protocol;

import dev.convoy.plan.expression.Constant;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the values of a Bind message. The types oid, name and "char" are read as bigint and text.
 */
final class ParameterDecoder {
  private static final int ELEMENT_OID_OFFSET = 8;
  private static final Map<Integer, SqlType> SUBSTITUTES =
      Map.of(
          PostgresTypes.CATALOG_CHAR_OID,
          SqlType.TEXT,
          19,
          SqlType.TEXT,
          PostgresTypes.OID_TYPE_OID,
          SqlType.BIGINT,
          1002,
          SqlType.createArray(SqlType.TEXT),
          1003,
          SqlType.createArray(SqlType.TEXT),
          PostgresTypes.OID_ARRAY_OID,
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
        switch (query.getParameterOid(index)) {
          case PostgresTypes.OID_TYPE_OID -> toUnsigned(BinaryFormat.parse(SqlType.INTEGER, bytes));
          case PostgresTypes.OID_ARRAY_OID -> parseOidArray(bytes);
          default -> BinaryFormat.parse(type, bytes);
        });
  }

  /** An array of OIDs is encoded as one of integers, except for the element type in its header. */
  private static List<@Nullable Object> parseOidArray(byte[] bytes) {
    ByteBuffer integers = ByteBuffer.wrap(bytes.clone());
    if (bytes.length >= ELEMENT_OID_OFFSET + Integer.BYTES
        && integers.getInt(ELEMENT_OID_OFFSET) == PostgresTypes.OID_TYPE_OID) {
      integers.putInt(ELEMENT_OID_OFFSET, PostgresTypes.getOid(SqlType.INTEGER));
    }
    List<@Nullable Object> oids = new ArrayList<>();
    for (Object element :
        (List<?>) BinaryFormat.parse(SqlType.createArray(SqlType.INTEGER), integers.array())) {
      oids.add(element == null ? null : toUnsigned(element));
    }
    return oids;
  }

  private static Long toUnsigned(Object integer) {
    return Integer.toUnsignedLong(((Long) integer).intValue());
  }
}
