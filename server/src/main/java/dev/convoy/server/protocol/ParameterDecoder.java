package dev.convoy.server.protocol;

import dev.convoy.plan.expression.Constant;
import dev.convoy.server.session.DeclaredParameters;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the parameter types of a Parse message and the parameter values of a Bind message. */
record ParameterDecoder(Session session, MessageDecoder decoder) {
  static DeclaredParameters readTypes(Message message, Session session) {
    return new DeclaredParameters(
        Stream.generate(message::readInt)
            .limit(message.readUnsignedShort())
            .map(session::resolveType)
            .toList());
  }

  /**
   * Runs {@code typeInference} if a value needs a type that {@code query} does not declare. {@code
   * failureListener} receives the error of an invalid value before it is raised.
   */
  List<Constant> readValues(
      Message message,
      PreparedQuery query,
      Runnable typeInference,
      Consumer<SqlException> failureListener) {
    List<Boolean> formats =
        Message.expandFormats(message.readFormats(), message.readUnsignedShort());
    if (formats.size() != query.getParameterCount()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but the prepared statement requires %d"
              .formatted(formats.size(), query.getParameterCount()));
    }
    if (query.hasRepeatedUntypedParameter()) {
      typeInference.run();
    }
    List<Constant> parameters = new ArrayList<>();
    for (boolean isBinary : formats) {
      int length = message.readInt();
      if (length != -1
          && isBinary
          && query.getParameterType(parameters.size()).kind() == TypeKind.UNKNOWN) {
        typeInference.run();
      }
      SqlType type = session.refreshType(query.getParameterType(parameters.size()));
      try {
        Constant value =
            decoder.decodeValue(
                message,
                type,
                () -> decodeValue(type, length == -1 ? null : message.readBytes(length), isBinary));
        parameters.add(
            query
                .findDomainDeclaration(parameters.size())
                .map(declaration -> session.convertToDomain(value, declaration))
                .orElse(value));
      } catch (SqlException failure) {
        failureListener.accept(failure);
        throw failure;
      }
    }
    return parameters;
  }

  private Constant decodeValue(SqlType type, byte @Nullable [] bytes, boolean isBinary) {
    if (bytes == null) {
      return new Constant(type, null);
    }
    if (isBinary && type.getScalarType().withCollation(null).equals(SqlType.NAME)) {
      return session.parseValue(
          type,
          TextFormat.format(
              type, BinaryFormat.parseUntruncated(type, bytes), session.getFormatContext()));
    }
    return isBinary
        ? new Constant(type, BinaryFormat.parse(type, bytes))
        : session.parseValue(type, Message.decodeText(bytes));
  }
}
