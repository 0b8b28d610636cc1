package dev.convoy.cli.transfer.dump;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The user's operators of a dump. pg_dump writes their uses as {@code OPERATOR(schema.symbol)},
 * which the cluster refuses, except in a quoted body. A built-in operator could take that use.
 */
final class OmittedOperators {
  private static final Pattern CREATE_OPERATOR =
      DumpSyntax.compilePattern(
          "CREATE OPERATOR (?:%s\\.)?(?<symbol>[-+*/<>=~!@#%%^&|`?]++)\\s*+\\(.*"
              .formatted(DumpSyntax.NAME));
  private static final Pattern QUOTED_BODY = Pattern.compile("\\sAS [$']");

  /** The operators that PostgreSQL also looks up for the forms of {@link #IMPLICIT_USE}. */
  private static final Pattern IMPLICIT_SYMBOL = Pattern.compile("=|<>|[<>]=?|!?~(~\\*?)?");

  private static final Pattern IMPLICIT_USE =
      Pattern.compile("!=|\\b(?i:IN|BETWEEN|CASE|NULLIF|DISTINCT|USING|NATURAL|I?LIKE|SIMILAR)\\b");

  private final Set<String> symbols = new HashSet<>();

  /** Returns false unless {@code sql} is CREATE OPERATOR. */
  boolean collectStatement(String sql) {
    Matcher operator = CREATE_OPERATOR.matcher(sql);
    if (operator.matches()) {
      symbols.add(operator.group("symbol"));
    }
    return operator.matches();
  }

  /** {@code functionSql} is what follows the name in CREATE FUNCTION. */
  boolean mayBeUsedBy(String functionSql) {
    Matcher start = QUOTED_BODY.matcher(functionSql);
    if (!start.find()) {
      return false;
    }
    String body = functionSql.substring(start.end());
    return symbols.stream()
        .anyMatch(
            symbol ->
                body.contains(symbol)
                    || (IMPLICIT_SYMBOL.matcher(symbol).matches()
                        && IMPLICIT_USE.matcher(body).find()));
  }
}
