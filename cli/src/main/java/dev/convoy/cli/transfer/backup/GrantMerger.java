package dev.convoy.cli.transfer.backup;

import static dev.convoy.cli.transfer.client.SqlText.QUOTED_NAME;

import dev.convoy.cli.transfer.client.SqlText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reduces the number of GRANT statements that restore the privileges of an object. */
final class GrantMerger {
  private static final Pattern GRANT =
      Pattern.compile(
          "((?:ALTER DEFAULT PRIVILEGES FOR ROLE %1$s (?:IN SCHEMA (?:public|%1$s) )?)?GRANT [^\"]*?(?:%1$s(?:\\.%1$s)?)? TO )(%1$s)"
              .formatted(QUOTED_NAME));

  private GrantMerger() {}

  /**
   * Returns the statements of {@code sql}, with one GRANT for all grantees that get the same
   * privileges and pass {@code isMerged}. Each GRANT logs its object's whole access control list.
   */
  static List<String> mergeGrants(String sql, Predicate<String> isMerged) {
    List<String> statements = new ArrayList<>();
    Map<String, StringJoiner> grantsByPrefix = new LinkedHashMap<>();
    for (String statement : SqlText.splitStatements(sql)) {
      Matcher grant = GRANT.matcher(statement);
      if (grant.matches() && isMerged.test(SqlText.unquoteName(grant.group(2)))) {
        grantsByPrefix
            .computeIfAbsent(grant.group(1), prefix -> new StringJoiner(", ", prefix, ""))
            .add(grant.group(2));
      } else {
        statements.add(statement);
      }
    }
    grantsByPrefix.values().forEach(grant -> statements.add(grant.toString()));
    return statements;
  }
}
