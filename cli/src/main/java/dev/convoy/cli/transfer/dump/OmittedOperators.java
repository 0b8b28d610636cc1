package dev.convoy.cli.transfer.dump;

import dev.convoy.cli.transfer.client.SqlText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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

  private static final Pattern USER_OPERAND =
      Pattern.compile("(?:LEFT|RIGHT)ARG = %1$s\\.(?<type>%1$s)".formatted(DumpSyntax.NAME));

  /**
   * @param userTypeNames the types of its operands that are not built in
   */
  private record Operator(String symbol, List<String> userTypeNames) {
    boolean appearsIn(String body) {
      return body.contains(symbol)
          || (IMPLICIT_SYMBOL.matcher(symbol).matches() && IMPLICIT_USE.matcher(body).find());
    }
  }

  private final List<Operator> operators = new ArrayList<>();

  /** Returns false unless {@code sql} is CREATE OPERATOR. */
  boolean collectStatement(String sql) {
    Matcher creation = CREATE_OPERATOR.matcher(sql);
    if (creation.matches()) {
      operators.add(
          new Operator(
              creation.group("symbol"),
              USER_OPERAND
                  .matcher(sql)
                  .results()
                  .map(operand -> SqlText.unquoteName(operand.group("type")))
                  .toList()));
    }
    return creation.matches();
  }

  /**
   * @param functionSql what follows the name in CREATE FUNCTION
   * @param nameLister returns the names that a text uses, directly or not. An operator with the
   *     operand of a user's type applies only where one of its types is among them.
   */
  boolean mayBeUsedBy(String functionSql, Function<String, Set<String>> nameLister) {
    Matcher start = QUOTED_BODY.matcher(functionSql);
    if (!start.find()) {
      return false;
    }
    String body = functionSql.substring(start.end());
    return operators.stream()
        .filter(operator -> operator.appearsIn(body))
        .map(Operator::userTypeNames)
        .anyMatch(
            types ->
                types.isEmpty() || !Collections.disjoint(types, nameLister.apply(functionSql)));
  }
}
