package dev.convoy.types.function;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The casts to the types {@code "char"} and {@code name} of PostgreSQL's catalogs. */
final class CatalogTextCasts {
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");
  private static final int MAX_NAME_BYTES = 63;

  private CatalogTextCasts() {}

  static void register(FunctionTable table) {
    defineTextCast(table, "convoy_to_char", SqlType.CATALOG_CHAR, CatalogTextCasts::takeFirstByte);
    defineTextCast(table, "convoy_to_name", SqlType.TEXT, CatalogTextCasts::truncateName);
  }

  private static void defineTextCast(
      FunctionTable table, String name, SqlType type, UnaryOperator<String> conversion) {
    SqlType texts = SqlType.createArray(SqlType.TEXT);
    table
        .define(name, type, List.of(SqlType.TEXT), call -> conversion.apply(call.getText(0)))
        .markFailingUnless(_ -> type.equals(SqlType.TEXT));
    table
        .define(
            name,
            texts,
            List.of(texts),
            call ->
                call.getElements(0).stream()
                    .map(element -> element instanceof String text ? conversion.apply(text) : null)
                    .toList())
        .markFailingUnless(_ -> type.equals(SqlType.TEXT));
  }

  private static String takeFirstByte(String text) {
    String first = text.substring(0, Math.min(1, text.length()));
    if (!US_ASCII.newEncoder().canEncode(first) || OCTAL_ESCAPE.matcher(text).matches()) {
      throw SqlException.createUnsupported(
          "the non-ASCII or escaped \"char\" value \"" + text + "\"");
    }
    return first;
  }

  private static String truncateName(String text) {
    CharBuffer characters = CharBuffer.wrap(text);
    // The encoder stops before the first character that does not fit.
    UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_NAME_BYTES), true);
    return text.substring(0, characters.position());
  }
}
