package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.IdentityDefinition;
import dev.convoy.parser.syntax.Overriding;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.SequenceOption;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the clauses about sequences and identity columns. */
final class SequenceBuilder {
  private SequenceBuilder() {}

  static List<SequenceOption> buildOptions(List<PostgresParser.SequenceOptionContext> contexts) {
    if (contexts.stream().map(SequenceBuilder::getKeyword).distinct().count() < contexts.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    return contexts.stream().map(SequenceBuilder::buildOption).toList();
  }

  static IdentityDefinition buildIdentity(PostgresParser.IdentityContext context) {
    return new IdentityDefinition(
        getKind(context.generation()), buildOptions(context.sequenceOption()));
  }

  static IdentityKind getKind(PostgresParser.@Nullable GenerationContext context) {
    return context == null
        ? IdentityKind.NONE
        : context.ALWAYS() != null ? IdentityKind.ALWAYS : IdentityKind.BY_DEFAULT;
  }

  static Overriding getOverriding(PostgresParser.@Nullable OverridingContext context) {
    return context == null
        ? Overriding.NONE
        : context.USER() != null ? Overriding.USER_VALUE : Overriding.SYSTEM_VALUE;
  }

  private static String getKeyword(PostgresParser.SequenceOptionContext context) {
    return context.getChild(context.NO() == null ? 0 : 1).getText().toUpperCase(Locale.ROOT);
  }

  private static SequenceOption buildOption(PostgresParser.SequenceOptionContext context) {
    if (context.AS() != null) {
      return new SequenceOption.ValueType(Lexemes.getTypeName(context.typeName()));
    }
    if (context.CYCLE() != null) {
      return new SequenceOption.Cycle(context.NO() == null);
    }
    if (context.OWNED() != null) {
      return buildOwner(
          Stream.concat(Stream.of(context.identifier()), context.label().stream())
              .map(Lexemes::getName)
              .toList());
    }
    if (context.SEQUENCE() != null) {
      if (!context.IDENTIFIER().getText().equalsIgnoreCase("name")) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "expected NAME after SEQUENCE");
      }
      return new SequenceOption.Name(Lexemes.getQualifiedName(context.qualifiedName()));
    }
    return new SequenceOption.Numeric(
        SequenceOption.Parameter.valueOf(getKeyword(context)),
        context.signedNumber() == null ? null : parseNumber(context.signedNumber().getText()));
  }

  private static long parseNumber(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException failure) {
      throw new SqlException(
          text.matches("[+-]?\\d+")
              ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE
              : SqlState.INVALID_TEXT_REPRESENTATION,
          "the sequence option " + text + " is not a bigint",
          failure);
    }
  }

  private static SequenceOption buildOwner(List<String> parts) {
    if (parts.equals(List.of("none"))) {
      return new SequenceOption.OwnedBy(null, "");
    }
    if (parts.size() < 2 || parts.size() > 3) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "OWNED BY requires [schema.]table.column or NONE");
    }
    return new SequenceOption.OwnedBy(
        new QualifiedName(parts.size() == 3 ? parts.getFirst() : null, parts.get(parts.size() - 2)),
        parts.getLast());
  }
}
