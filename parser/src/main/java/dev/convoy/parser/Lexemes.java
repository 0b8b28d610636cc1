package dev.convoy.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.parser.grammar.PostgresLexer;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.Collation;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Reads identifiers, strings and type names from a parse tree. */
final class Lexemes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|((?:\\\\[0-7]{1,3}|\\\\x\\p{XDigit}{1,2})++)|\\\\(?:u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|(.))",
          Pattern.DOTALL);

  private Lexemes() {}

  /** Returns an identifier or label: unquoted, or with ASCII letters in lower case. */
  static String getName(ParserRuleContext context) {
    return getTokenName(context.getStart());
  }

  static String getTokenName(Token token) {
    String text = token.getText();
    if (token.getType() == PostgresLexer.QUOTED_IDENTIFIER) {
      return text.substring(1, text.length() - 1).replace("\"\"", "\"");
    }
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  static @Nullable String findName(@Nullable ParserRuleContext context) {
    return context == null ? null : getName(context);
  }

  static List<String> getNames(PostgresParser.IdentifiersContext context) {
    return context.identifier().stream().map(Lexemes::getName).toList();
  }

  static List<String> getNames(PostgresParser.@Nullable IdentifierListContext context) {
    return context == null ? List.of() : getNames(context.identifiers());
  }

  /**
   * Returns a name with its schema. A leading database name is dropped, because a cluster has one
   * database.
   */
  static QualifiedName getQualifiedName(PostgresParser.QualifiedNameContext context) {
    List<PostgresParser.LabelContext> labels = context.label();
    return switch (labels.size()) {
      case 0 -> new QualifiedName(null, getName(context.identifier()));
      case 1 -> new QualifiedName(getName(context.identifier()), getName(labels.getFirst()));
      default -> new QualifiedName(getName(labels.getFirst()), getName(labels.getLast()));
    };
  }

  /** Returns INDEX for a null {@code context}. */
  static ObjectKind getObjectKind(PostgresParser.@Nullable ObjectKindContext context) {
    return context == null ? ObjectKind.INDEX : ObjectKind.valueOf(getKeywords(context));
  }

  static QualifiedName getObjectName(ObjectKind kind, PostgresParser.QualifiedNameContext context) {
    var siblings = context.getParent().children;
    if (context.getParent().getChild(siblings.indexOf(context) + 1)
        instanceof PostgresParser.ParameterListContext list) {
      if (kind != ObjectKind.FUNCTION) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"(\"");
      }
      QualifiedName name = getQualifiedName(context);
      return new QualifiedName(
          name.schema(),
          name.name(),
          list.parameter().stream()
              .filter(parameter -> parameter.OUT() == null)
              .map(parameter -> getTypeName(parameter.typeName()))
              .toList());
    }
    if (kind != ObjectKind.SCHEMA) {
      return getQualifiedName(context);
    }
    if (!context.label().isEmpty()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \".\"");
    }
    return new QualifiedName(ObjectKind.NO_SCHEMA, getName(context));
  }

  /** Returns the key words of {@code context} in upper case, joined by underscores. */
  static String getKeywords(ParserRuleContext context) {
    return context.children.stream()
        .map(child -> child.getText().toUpperCase(Locale.ROOT))
        .collect(Collectors.joining("_"));
  }

  static String getSourceText(ParserRuleContext context) {
    Token start = context.getStart();
    return start
        .getInputStream()
        .getText(Interval.of(start.getStartIndex(), context.getStop().getStopIndex()));
  }

  static String getString(PostgresParser.StringContext context) {
    String text = context.getStart().getText();
    return switch (context.getStart().getType()) {
      case PostgresLexer.ESCAPE_STRING -> resolveEscapes(text.substring(2, text.length() - 1));
      case PostgresLexer.DOLLAR_STRING -> {
        int delimiterLength = text.indexOf('$', 1) + 1;
        yield text.substring(delimiterLength, text.length() - delimiterLength);
      }
      default -> unquoteString(text);
    };
  }

  /**
   * Joins the quoted parts of {@code text}. A doubled quote is two adjacent parts with a quote
   * between them.
   */
  private static String unquoteString(String text) {
    StringBuilder value = new StringBuilder();
    for (int open = 0; open >= 0; ) {
      int close = text.indexOf('\'', open + 1);
      value.append(text, open + 1, close);
      open = text.indexOf('\'', close + 1);
      if (open == close + 1) {
        value.append('\'');
      }
    }
    return value.toString();
  }

  private static String resolveEscapes(String text) {
    String value =
        ESCAPE
            .matcher(text)
            .replaceAll(
                match -> {
                  String codePoint = match.group(2) != null ? match.group(2) : match.group(3);
                  if (match.group(1) != null) {
                    return Matcher.quoteReplacement(decodeByteEscapes(match.group(1)));
                  }
                  if (codePoint != null) {
                    int number = Integer.parseUnsignedInt(codePoint, 16);
                    if (!Character.isValidCodePoint(number)) {
                      throw new SqlException(
                          SqlState.SYNTAX_ERROR, "invalid Unicode escape value " + match.group());
                    }
                    return Matcher.quoteReplacement(Character.toString(number));
                  }
                  String character = Objects.requireNonNullElse(match.group(4), "'");
                  int controlIndex = "bfnrt".indexOf(character);
                  return Matcher.quoteReplacement(
                      controlIndex < 0
                          ? character
                          : String.valueOf("\b\f\n\r\t".charAt(controlIndex)));
                });
    if (value.indexOf(0) >= 0) {
      throw createEncodingFailure("0x00");
    }
    if (!UTF_8.newEncoder().canEncode(value)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
    }
    return value;
  }

  private static String decodeByteEscapes(String escapes) {
    ByteBuffer bytes = ByteBuffer.allocate(escapes.length());
    for (String digits : escapes.substring(1).split("\\\\", -1)) {
      bytes.put(
          (byte)
              (digits.startsWith("x")
                  ? Integer.parseInt(digits.substring(1), 16)
                  : Integer.parseInt(digits, 8)));
    }
    try {
      return UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (java.nio.charset.CharacterCodingException _) {
      throw createEncodingFailure(escapes);
    }
  }

  private static SqlException createEncodingFailure(String bytes) {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": " + bytes);
  }

  static int parseInteger(String text) {
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException failure) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "expected an integer at or near \"" + text + "\"", failure);
    }
  }

  static TypeName getTypeName(PostgresParser.TypeNameContext context) {
    PostgresParser.BaseTypeContext base = context.baseType();
    boolean isArray = context.getChildCount() > 1;
    if (base.multiWordType() != null) {
      return getTypeName(base.multiWordType(), isArray);
    }
    if (base.intervalUnit() != null) {
      throw SqlException.createUnsupported("an interval type with a field restriction");
    }
    String name = getQualifiedName(base.qualifiedName()).name();
    List<Integer> modifiers = getModifiers(base.typeModifiers());
    boolean isKeyword =
        base.qualifiedName().getStop().getType() != PostgresLexer.QUOTED_IDENTIFIER
            && base.qualifiedName().label().isEmpty();
    if (isKeyword && (name.equals("char") || name.equals("character"))) {
      return new TypeName("bpchar", modifiers.isEmpty() ? List.of(1) : modifiers, isArray);
    }
    return new TypeName(findUserSchema(base.qualifiedName()), name, modifiers, isArray, null);
  }

  static TypeName getTypeName(PostgresParser.LiteralTypeContext context) {
    if (context.multiWordType() != null) {
      return getTypeName(context.multiWordType(), false);
    }
    return List.of(PostgresLexer.CHAR, PostgresLexer.CHARACTER)
            .contains(context.getStart().getType())
        ? new TypeName("bpchar")
        : new TypeName(
            findUserSchema(context.qualifiedName()),
            getQualifiedName(context.qualifiedName()).name(),
            List.of(),
            false,
            null);
  }

  static TypeName getTypeName(PostgresParser.MultiWordTypeContext context, boolean isArray) {
    String name;
    if (context.DOUBLE() != null) {
      name = "float8";
    } else if (context.VARYING() != null) {
      name = "varchar";
    } else {
      name = getName(context) + (context.WITH() != null ? "tz" : "");
    }
    return new TypeName(name, getModifiers(context.typeModifiers()), isArray);
  }

  private static @Nullable String findUserSchema(PostgresParser.QualifiedNameContext context) {
    String schema = getQualifiedName(context).schema();
    return schema == null || SchemaQualifiers.BUILT_IN_SCHEMAS.contains(schema) ? null : schema;
  }

  private static List<Integer> getModifiers(PostgresParser.@Nullable TypeModifiersContext context) {
    if (context == null) {
      return List.of();
    }
    if (context.MINUS() != null) {
      throw SqlException.createUnsupported("a negative numeric scale");
    }
    return context.NUMBER().stream().map(number -> parseInteger(number.getText())).toList();
  }

  /** Accepts the collations that order by code point. */
  static String getCollationName(PostgresParser.QualifiedNameContext context) {
    String name = getQualifiedName(context).name();
    var _ = Collation.resolveName(name);
    return name;
  }
}
