package dev.convoy.optimizer.binder;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import java.util.Map;
import java.util.Optional;

/**
 * The value of a parameter has the base type of its domain. Casts in the statement's text restore
 * the domain for the binder, and for each cache whose key is that text.
 */
public final class DomainParameters {
  private DomainParameters() {}

  /**
   * Returns the text of {@code parsed} with a cast on each parameter that has a declaration in
   * {@code domainsByIndex}, or nothing if no call in it can distinguish a domain from its base
   * type.
   */
  public static Optional<String> addCasts(
      Catalog catalog, ParsedStatement parsed, Map<Integer, ColumnDescriptor> domainsByIndex) {
    if (SyntaxTrees.streamNodes(parsed.statement(), Term.FunctionCall.class)
        .noneMatch(call -> dependsOnDomains(catalog, call))) {
      return Optional.empty();
    }
    String sql =
        SqlParser.replaceParameters(
            parsed.sql(),
            number ->
                Optional.ofNullable(domainsByIndex.get(number - 1))
                    .map(
                        declaration ->
                            ObjectReferences.formatDeclaredType(
                                catalog,
                                declaration,
                                domain -> ObjectReferences.Name.createWithId(domain).toSql()))
                    .map(type -> "($%d::%s)".formatted(number, type)));
    return Optional.of(ColumnNames.keepNames(parsed.sql(), sql, sql));
  }

  private static boolean dependsOnDomains(Catalog catalog, Term.FunctionCall call) {
    return call.name().equals("pg_typeof")
        || catalog.listFunctions(call.name()).stream()
            .flatMap(function -> function.parameters().stream())
            .anyMatch(parameter -> parameter.domainId() != null);
  }
}
