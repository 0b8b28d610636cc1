package dev.convoy.types.format;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.function.UnaryOperator;

/** The names of a catalog's objects, which are the text of the OID aliases such as regclass. */
@FunctionalInterface
public interface ObjectNames {
  ObjectNames NONE =
      kind -> {
        throw SqlException.createUnsupported(
            "the name of a " + SqlType.of(kind) + " in this context");
      };

  /** Returns the objects that the values of {@code kind}, an OID alias, denote. */
  ObjectDirectory getDirectory(TypeKind kind);

  /** Returns whether an object has exactly {@code name}, which exceeds 63 bytes. */
  default boolean containsLongName(String name) {
    return false;
  }

  /** Returns whether a name or "char" that is mixed with another string becomes text. */
  default boolean mergesNamesAsText() {
    return false;
  }

  /**
   * Converts one text or a list to the type {@code name}. As an identifier, the name of an existing
   * object stays whole.
   */
  default Object truncateNames(Object texts) {
    return ObjectDirectory.mapElements(
        texts,
        text ->
            text instanceof String name && Strings.isLongName(name) && !containsLongName(name)
                ? Strings.truncateName(name)
                : text);
  }

  /** Returns the value of a literal of {@code kind}, whose {@code names} are one name or a list. */
  default Object parseLiteral(TypeKind kind, Object names) {
    return getDirectory(kind).parseNames(names);
  }

  /** As {@link TextFormat#createWriter}, but writes an OID alias as a name. */
  default ValueWriter createWriter(SqlType type, EvaluationContext context) {
    if (!type.hasObjectNames()) {
      return TextFormat.createWriter(type, context);
    }
    ObjectDirectory directory = getDirectory(type.getScalarType().kind());
    SqlType textType = type.withScalarType(SqlType.TEXT);
    return (vector, row, output) ->
        Strings.write(
            TextFormat.format(
                textType, directory.formatNames(TextFormat.getObject(vector, row)), context),
            output);
  }

  /** As {@link TextFormat#createParser}, but accepts a name for an OID alias. */
  default ValueParser createParser(SqlType type, EvaluationContext context) {
    TypeKind kind = type.getScalarType().kind();
    if (!type.hasObjectNames() && kind != TypeKind.NAME) {
      return TextFormat.createParser(type, context);
    }
    UnaryOperator<Object> conversion =
        kind == TypeKind.NAME ? this::truncateNames : getDirectory(kind)::parseNames;
    SqlType textType = type.withScalarType(SqlType.TEXT);
    return (bytes, offset, length, target) ->
        target.appendValue(
            conversion.apply(
                TextFormat.parse(textType, Strings.decode(bytes, offset, length), context)));
  }
}
