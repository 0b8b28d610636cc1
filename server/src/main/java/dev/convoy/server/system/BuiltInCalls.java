package dev.convoy.server.system;

import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.NameQualifier;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.DefinitionRewriter;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Prepares definitions for printing. In a stored text, a call without a schema is built in. In a
 * statement, a user's overload could take it.
 */
final class BuiltInCalls {
  private static final Pattern UNQUALIFIED_WORD = Pattern.compile("(?<![.\\w])\\w+");

  private BuiltInCalls() {}

  /**
   * Returns what replaces ids by names, and adds pg_catalog to each built-in call whose name a
   * user's function has.
   */
  static DefinitionRewriter createQualifier(Catalog catalog) {
    return createQualifier(catalog, false);
  }

  /** Each call has its signature, since the cluster of a restore may have other overloads. */
  static DefinitionRewriter createBackupQualifier(Catalog catalog) {
    return createQualifier(catalog, true);
  }

  private static DefinitionRewriter createQualifier(Catalog catalog, boolean printsAllSignatures) {
    Predicate<String> isOverloaded = name -> !catalog.listFunctions(name).isEmpty();
    return new DefinitionRewriter(
        UnaryOperator.identity(),
        sql ->
            qualifyCalls(StoredViews.replaceIds(catalog, sql, printsAllSignatures), isOverloaded));
  }

  private static String qualifyCalls(String sql, Predicate<String> isOverloaded) {
    boolean needsParsing =
        UNQUALIFIED_WORD
            .matcher(sql)
            .results()
            .anyMatch(word -> isOverloaded.test(word.group().toLowerCase(Locale.ROOT)));
    return needsParsing
        ? StoredViews.tryBinding(() -> NameQualifier.qualifyBuiltInCalls(sql, isOverloaded))
            .orElse(sql)
        : sql;
  }
}
