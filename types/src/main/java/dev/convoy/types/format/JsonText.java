package dev.convoy.types.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.convoy.types.Cancellation;
import dev.convoy.types.JsonOutput;
import dev.convoy.types.Jsonb;
import dev.convoy.types.JsonbBuilder;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.numeric.Decimals;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads JSON text. */
public final class JsonText {
  /** A longer text is not copied for the parser, and its children are not held in a list. */
  private static final int MAX_BUFFERED_LENGTH = 1 << 16;

  private static final int CHILDREN_PER_CHECKPOINT = 4096;
  private static final JsonFactory FACTORY = createFactory(Jsonb.MAX_DEPTH);
  private static final JsonFactory UNLIMITED_FACTORY = createFactory(Integer.MAX_VALUE);
  private static final ScopedValue<JsonFactory> SCOPED_FACTORY = ScopedValue.newInstance();

  /**
   * A member of an object, or an element of an array with a null {@code key}, in its original
   * spelling.
   */
  public record Child(@Nullable String key, String json) {}

  /** Reads the value that starts at the parser's current token, up to its last token. */
  private interface ValueReader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  private JsonText() {}

  private static JsonFactory createFactory(int maxDepth) {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(maxDepth)
                .maxNameLength(Integer.MAX_VALUE)
                .maxNumberLength(Integer.MAX_VALUE)
                .maxStringLength(Integer.MAX_VALUE)
                .build())
        .build();
  }

  /** Lets {@code action} read documents of any depth, as release 0.3.0 could store them. */
  public static <T> T callWithoutDepthLimit(Supplier<T> action) {
    return ScopedValue.where(SCOPED_FACTORY, UNLIMITED_FACTORY).call(action::get);
  }

  /** Returns {@code json}. Raises 22P02 unless it is one JSON value. */
  public static String validate(String json) {
    checkEscapes(json);
    return readDocument(
        json,
        parser -> {
          parser.skipChildren();
          return json;
        });
  }

  public static Jsonb parse(String json) {
    checkEscapes(json);
    // The parser has two copies of its current token, which may be most of the text.
    try (JsonbBuilder builder = new JsonbBuilder(4L * json.length())) {
      return readDocument(json, parser -> readJsonb(parser, builder));
    }
  }

  /** Jackson takes the low byte of any character for a digit of a Unicode escape. */
  private static void checkEscapes(String json) {
    for (int index = json.indexOf('\\'); index >= 0; index = json.indexOf('\\', index + 2)) {
      int end = json.startsWith("u", index + 1) ? Math.min(json.length(), index + 6) : 0;
      for (int digitIndex = index + 2; digitIndex < end; digitIndex++) {
        if (!HexFormat.isHexDigit(json.charAt(digitIndex))) {
          throw new SqlException(
              SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json");
        }
      }
    }
  }

  /** Returns the kind of the valid {@code json}. */
  public static Jsonb.Kind getKind(String json) {
    return switch (json.stripLeading().charAt(0)) {
      case '{' -> Jsonb.Kind.OBJECT;
      case '[' -> Jsonb.Kind.ARRAY;
      case '"' -> Jsonb.Kind.STRING;
      case 't', 'f' -> Jsonb.Kind.BOOLEAN;
      case 'n' -> Jsonb.Kind.NULL;
      default -> Jsonb.Kind.NUMBER;
    };
  }

  /**
   * Passes the members or elements of {@code json} to {@code visitor}, including duplicate keys;
   * none for a scalar. Returns their number.
   */
  public static int visitChildren(String json, Consumer<Child> visitor) {
    return readDocument(
        json,
        parser -> {
          int childCount = 0;
          boolean isContainer = parser.currentToken().isStructStart();
          while (isContainer && !parser.nextToken().isStructEnd()) {
            visitor.accept(readChild(parser, json));
            if (++childCount % CHILDREN_PER_CHECKPOINT == 0) {
              Cancellation.checkCancellation();
            }
          }
          return childCount;
        });
  }

  public static int countChildren(String json) {
    return visitChildren(json, _ -> {});
  }

  /** Returns the children of {@link #visitChildren}. Raises their errors before it returns. */
  public static Iterator<Child> iterateChildren(String json) {
    if (json.length() <= MAX_BUFFERED_LENGTH) {
      List<Child> children = new ArrayList<>();
      visitChildren(json, children::add);
      return children.iterator();
    }
    int childCount = countChildren(json);
    try {
      // The parser has no resource that needs closing.
      JsonParser parser = createParser(json);
      parser.nextToken();
      return IntStream.range(0, childCount).mapToObj(_ -> readNextChild(parser, json)).iterator();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Child readNextChild(JsonParser parser, String json) {
    try {
      parser.nextToken();
      return readChild(parser, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Child readChild(JsonParser parser, String json) throws IOException {
    String key = parser.hasToken(JsonToken.FIELD_NAME) ? readKey(parser) : null;
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    return new Child(key, json.substring(start, (int) parser.currentLocation().getCharOffset()));
  }

  /** Returns {@code json} without white space and without the members whose value is null. */
  public static String stripNulls(String json) {
    return readDocument(json, parser -> appendWithoutNulls(parser, new StringBuilder())).toString();
  }

  /** Returns {@code output}. */
  private static StringBuilder appendWithoutNulls(JsonParser parser, StringBuilder output)
      throws IOException {
    if (!parser.currentToken().isStructStart()) {
      return output.append(
          parser.hasToken(JsonToken.VALUE_STRING)
              ? JsonOutput.quoteString(readString(parser))
              : parser.getText());
    }
    boolean isObject = parser.hasToken(JsonToken.START_OBJECT);
    int emptyLength = output.append(isObject ? '{' : '[').length();
    while (!parser.nextToken().isStructEnd()) {
      String prefix = isObject ? JsonOutput.quoteString(readKey(parser)) + ":" : "";
      if (!isObject || !parser.hasToken(JsonToken.VALUE_NULL)) {
        output.append(output.length() > emptyLength ? "," : "").append(prefix);
        appendWithoutNulls(parser, output);
      }
    }
    return output.append(isObject ? '}' : ']');
  }

  private static JsonParser createParser(String json) throws IOException {
    JsonFactory factory = SCOPED_FACTORY.orElse(FACTORY);
    return json.length() <= MAX_BUFFERED_LENGTH
        ? factory.createParser(json.toCharArray())
        : factory.createParser(new StringReader(json));
  }

  private static <T> T readDocument(String json, ValueReader<T> reader) {
    try (JsonParser parser = createParser(json)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "the input has no value");
      }
      T value = reader.readValue(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "the input has several values");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw Jsonb.createDepthError(e);
    } catch (IOException e) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json", e);
    }
  }

  private static Jsonb readJsonb(JsonParser parser, JsonbBuilder builder) throws IOException {
    while (true) {
      switch (parser.currentToken()) {
        case START_OBJECT -> builder.startContainer(Jsonb.Kind.OBJECT);
        case START_ARRAY -> builder.startContainer(Jsonb.Kind.ARRAY);
        case END_OBJECT, END_ARRAY -> builder.finishContainer();
        case FIELD_NAME -> builder.addKey(readString(parser));
        case VALUE_STRING -> builder.addScalar(Jsonb.Kind.STRING, readString(parser));
        case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
            builder.addScalar(
                Jsonb.Kind.NUMBER, Decimals.parseText(parser.getText()).toPlainString());
        case VALUE_TRUE, VALUE_FALSE -> builder.addScalar(Jsonb.Kind.BOOLEAN, parser.getText());
        default -> builder.addScalar(Jsonb.Kind.NULL, Jsonb.NULL.getText());
      }
      if (!builder.hasOpenContainer()) {
        return builder.build();
      }
      parser.nextToken();
    }
  }

  /** Returns the current key, and advances to its value. */
  private static String readKey(JsonParser parser) throws IOException {
    String key = readString(parser);
    parser.nextToken();
    return key;
  }

  private static String readString(JsonParser parser) throws IOException {
    String text = parser.getText();
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint == 0) {
        throw new SqlException(
            SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
      }
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new JsonParseException(parser, "unpaired surrogate");
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }
}
