package dev.convoy.optimizer.binder;

import dev.convoy.parser.NameLists;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the definition of a function, without a catalog, which schemas its calls and sequence
 * names cannot denote.
 *
 * @param trees the body and the defaults of the parameters
 * @param fixedPath null if the caller's search path applies
 */
public record BodyReferences(List<?> trees, @Nullable List<String> fixedPath) {
  /** The result excludes nothing if {@code definitionSql} is invalid. */
  public static BodyReferences parseDefinition(String definitionSql) {
    try {
      return SqlParser.parseStatements(definitionSql).stream()
          .flatMap(
              parsed ->
                  parsed.statement() instanceof Statement.CreateFunction function
                      ? Stream.of(collectReferences(function))
                      : Stream.empty())
          .findFirst()
          .orElse(new BodyReferences(List.of(), null));
    } catch (SqlException _) {
      return new BodyReferences(List.of(), null);
    }
  }

  private static BodyReferences collectReferences(Statement.CreateFunction function) {
    return new BodyReferences(
        List.of(
            SqlParser.parseQuery(function.querySql()),
            function.parameters().stream()
                .map(ColumnDefinition::defaultSql)
                .filter(Objects::nonNull)
                .map(SqlParser::parseExpression)
                .toList()),
        function.searchPath() == null ? null : NameLists.parseNames(function.searchPath()));
  }

  /** Returns whether {@code name} occurs only in calls that cannot be of {@code schema}. */
  public boolean excludesFunction(String schema, String name) {
    List<Term.FunctionCall> calls =
        SyntaxTrees.streamNodes(trees, Term.FunctionCall.class)
            .filter(call -> call.name().equals(name))
            .toList();
    return !calls.isEmpty()
        && countLiterals(name) == 0
        && calls.stream().noneMatch(call -> canResolveTo(call.schema(), schema));
  }

  /**
   * Returns whether each literal that contains {@code name} is the whole argument of a sequence
   * function, and cannot denote that sequence of {@code schema}.
   */
  public boolean excludesSequence(String schema, String name) {
    List<String> arguments =
        SyntaxTrees.streamNodes(trees, Term.FunctionCall.class)
            .filter(SequenceCalls::isSequenceCall)
            .flatMap(call -> findLiteral(call.arguments().getFirst()))
            .filter(literal -> containsName(literal, name))
            .toList();
    try {
      return !arguments.isEmpty()
          && arguments.size() == countLiterals(name)
          && arguments.stream()
              .map(QualifiedName::parse)
              .noneMatch(used -> used.name().equals(name) && canResolveTo(used.schema(), schema));
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * Returns whether a sequence function gets a name from a parameter or column, and may find that
   * name in {@code schema}.
   */
  public boolean resolvesSequenceNameIn(String schema) {
    return canResolveTo(null, schema)
        && SyntaxTrees.streamNodes(trees, Term.FunctionCall.class)
            .filter(SequenceCalls::isSequenceCall)
            .map(call -> removeCasts(call.arguments().getFirst()))
            .anyMatch(
                argument -> argument instanceof Term.Name || argument instanceof Term.Parameter);
  }

  private static Term removeCasts(Term term) {
    return term instanceof Term.TypeCast cast ? removeCasts(cast.operand()) : term;
  }

  private static Stream<String> findLiteral(Term argument) {
    return removeCasts(argument) instanceof Term.StringLiteral literal
        ? Stream.of(literal.value())
        : Stream.empty();
  }

  private long countLiterals(String name) {
    return SyntaxTrees.streamNodes(trees, Term.StringLiteral.class)
        .filter(literal -> containsName(literal.value(), name))
        .count();
  }

  private static boolean containsName(String literal, String name) {
    return literal.toLowerCase(Locale.ROOT).contains(name.toLowerCase(Locale.ROOT));
  }

  private boolean canResolveTo(@Nullable String writtenSchema, String schema) {
    return writtenSchema != null
        ? writtenSchema.equals(schema)
        : fixedPath == null || fixedPath.contains(schema) || fixedPath.contains("$user");
  }
}
