package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Checks the database of each name, and the schemas of operators and collations, all of which are
 * built in.
 */
final class SchemaQualifiers {
  static final String DATABASE_NAME = "convoy";

  static final Set<String> BUILT_IN_SCHEMAS = Set.of("pg_catalog", "information_schema");

  /** Unless they are quoted, these are syntax in PostgreSQL, and have no overloads. */
  private static final Set<String> CALL_KEYWORDS =
      Set.of("coalesce", "nullif", "greatest", "least", "grouping", "normalize");

  private static final Pattern STORED_ID = Pattern.compile("pg_o?id_\\d+");

  private SchemaQualifiers() {}

  /**
   * Only the binder may write a call such as {@code pg_id_7.cost(}, or a cast such as {@code
   * ::pg_id_8.price}. That of a parameter is exempt, because a prepared statement gets such casts.
   */
  static void rejectStoredIds(List<CommonToken> tokens) {
    IntUnaryOperator getType =
        index -> index >= 0 && index < tokens.size() ? tokens.get(index).getType() : Token.EOF;
    for (int index = 0; index < tokens.size(); index++) {
      int type = tokens.get(index).getType();
      if ((type != PostgresParser.IDENTIFIER && type != PostgresParser.QUOTED_IDENTIFIER)
          || getType.applyAsInt(index + 1) != PostgresParser.DOT) {
        continue;
      }
      int previousType = getType.applyAsInt(index - 1);
      int lastType = getType.applyAsInt(index + 3);
      if (lastType == PostgresParser.OPEN
          || lastType == PostgresParser.QUERY_OPEN
          || previousType == PostgresParser.AS
          || (previousType == PostgresParser.DOUBLE_COLON
              && getType.applyAsInt(index - 2) != PostgresParser.PARAMETER)) {
        String schema = Lexemes.getTokenName(tokens.get(index));
        if (STORED_ID.matcher(schema).matches()) {
          throw new SqlException(
              SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
        }
      }
    }
  }

  /** Returns null if the search path applies to {@code name}. */
  static @Nullable String findFunctionSchema(PostgresParser.FunctionNameContext name) {
    String schema = Lexemes.findName(name.identifier());
    boolean isBuiltIn =
        schema == null
            ? CALL_KEYWORDS.contains(name.getText().toLowerCase(Locale.ROOT))
            : BUILT_IN_SCHEMAS.contains(schema);
    return isBuiltIn ? Term.FunctionCall.BUILT_IN_SCHEMA : schema;
  }

  /**
   * Raises 42883 or 42704 for the first name in {@code tree} whose schema cannot have it, and 0A000
   * for a name in another database.
   */
  static void checkSchemas(ParserRuleContext tree) {
    List<ParserRuleContext> databases = listForeignDatabases(tree);
    if (!databases.isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cross-database references are not implemented: "
              + Lexemes.getSourceText(databases.getFirst().getParent()));
    }
    List<ParserRuleContext> schemas =
        listInvalidSchemas(tree).stream()
            .filter(
                schema ->
                    !(schema.getParent() instanceof PostgresParser.FunctionNameContext)
                        && !(schema.getParent().getParent()
                            instanceof PostgresParser.BaseTypeContext))
            .toList();
    if (schemas.isEmpty()) {
      return;
    }
    ParserRuleContext name = schemas.getFirst().getParent();
    String text = Lexemes.getSourceText(name);
    throw name instanceof PostgresParser.OtherOperatorContext
        ? new SqlException(SqlState.UNDEFINED_FUNCTION, "operator does not exist: " + text)
        : ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.COLLATION, text);
  }

  /** Returns the schema names that {@link #checkSchemas} refuses, in the order of the text. */
  static List<ParserRuleContext> listInvalidSchemas(ParserRuleContext tree) {
    return listInvalidQualifiers(tree, SchemaQualifiers::findSchema, BUILT_IN_SCHEMAS);
  }

  /** Returns the database names that {@link #checkSchemas} refuses, in the order of the text. */
  static List<ParserRuleContext> listForeignDatabases(ParserRuleContext tree) {
    return listInvalidQualifiers(
        tree,
        node ->
            node instanceof PostgresParser.QualifiedNameContext name && name.label().size() == 2
                ? name.identifier()
                : null,
        Set.of(DATABASE_NAME));
  }

  private static List<ParserRuleContext> listInvalidQualifiers(
      ParserRuleContext tree,
      Function<ParserRuleContext, @Nullable ParserRuleContext> qualifierFinder,
      Set<String> validNames) {
    List<ParserRuleContext> qualifiers = new ArrayList<>();
    for (ParserRuleContext node : BoundedParser.listNodes(tree)) {
      ParserRuleContext qualifier = qualifierFinder.apply(node);
      if (qualifier != null && !validNames.contains(Lexemes.getName(qualifier))) {
        qualifiers.add(qualifier);
      }
    }
    return qualifiers;
  }

  private static @Nullable ParserRuleContext findSchema(ParserRuleContext node) {
    return switch (node) {
      case PostgresParser.FunctionNameContext name -> name.identifier();
      case PostgresParser.OtherOperatorContext operator -> operator.identifier();
      case PostgresParser.QualifiedNameContext name
          when name.getChildCount() > 1 && isTypeOrCollation(name) ->
          name.label().size() == 1 ? name.identifier() : name.label(0);
      default -> null;
    };
  }

  private static boolean isTypeOrCollation(PostgresParser.QualifiedNameContext name) {
    return name.getParent() instanceof PostgresParser.BaseTypeContext
        || name.getParent() instanceof PostgresParser.CollateContext
        || name.getParent() instanceof PostgresParser.ColumnConstraintContext;
  }
}
