package dev.convoy.optimizer.migration;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.PredicateVersions;
import java.util.regex.Pattern;

/**
 * Recognizes the partial indexes of an earlier release whose predicate may now select other rows
 * than they hold. The text is examined, because binding folds the calls on constants.
 */
public final class ChangedPredicates {
  /** The conversions to a catalog type, whose values changed with predicate version 2. */
  private static final Pattern CATALOG_TYPE_CAST =
      Pattern.compile(
          """
          (?ix)
            (?:::|\\bAS\\b|\\.)\\s*"?%1$s\\b
          | \\b(?:%1$s|pg_typeof)"?\\s*(?:\\(|(?<=[\\s"])E?['$])
          | (?<!')\\b%1$s'
          | "char"
          """
              .formatted(
                  "_?(?:oid|name|reg(?:class|type|namespace|role|proc|procedure)|int2vector|oidvector)"));

  /** The operations whose results changed with predicate version 1. */
  private static final Pattern CHANGED_OPERATION =
      Pattern.compile(
          """
          (?ix)
            \\b(?:to_char|to_date|to_timestamp|date_part|width_bucket|quote_ident|format|pg_typeof
                  |pow|power|cbrt|exp|ln|log|log10|a?sinh?|a?cosh?|a?tan[h2]?|cot
                  |array_\\w+|regexp_\\w+)"?\\s*\\(
          | \\^ | \\|\\| | @> | <@ | && | \\\\[1-9] | "char" | '\\s*\\{
          | (?:::|\\bAS\\s)\\s*(?:name|date|timestamp|timestamptz|interval)\\b
          | \\b(?:MSK|SGT)\\b | \\bchar(?:acter)?\\s*E?['$]
          """);

  /** A cast of such a literal has kept its value. */
  private static final Pattern PLAIN_TIME_LITERAL =
      Pattern.compile(
          """
          (?ix)
          '(?:\\d{4}-\\d\\d-\\d\\d(?:[\\ T]\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?
                                    (?:Z|[+-]\\d\\d(?::?\\d\\d)?)?)?
             |-?\\d+\\ [a-z]+)'
          (?:::\\w+)?
          """);

  private static final Pattern STRING = Pattern.compile("'[^']*+'");
  private static final Pattern TIME_TEXT = Pattern.compile("\\d[-:. ]\\d|\\.\\d");

  private ChangedPredicates() {}

  public static boolean mayHaveChanged(IndexDescriptor index) {
    if (index.predicateSql() == null || index.hasCurrentPredicate()) {
      return false;
    }
    if (PredicateVersions.hasChangedOperation(index.predicateSql())
        || PredicateVersions.mayHaveComment(index.predicateSql())
        || CATALOG_TYPE_CAST.matcher(index.predicateSql()).find()) {
      return true;
    }
    if (index.predicateVersion() != null) {
      return false;
    }
    String sql = PLAIN_TIME_LITERAL.matcher(index.predicateSql()).replaceAll("''");
    return CHANGED_OPERATION.matcher(sql).find()
        || STRING
            .matcher(sql)
            .results()
            .anyMatch(string -> TIME_TEXT.matcher(string.group()).find());
  }
}
