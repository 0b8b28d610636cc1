package dev.convoy.cli.transfer.client;

import dev.convoy.parser.NameQualifier;
import dev.convoy.types.SqlException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * In a backup or a dump, a call without a schema is built in, except in a quoted body. This keeps a
 * user's overload from taking it.
 *
 * @param functionNames those of the users' functions, in any schema
 */
public record CallQualifier(Set<String> functionNames) {
  private static final Pattern UNQUALIFIED_WORD = Pattern.compile("(?<![.\\w])\\w++");

  public static CallQualifier readFrom(Client client) throws SQLException {
    return new CallQualifier(
        client
            .queryRows(
                """
                SELECT proname FROM pg_catalog.pg_proc JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
                WHERE nspname NOT IN ('pg_catalog', 'information_schema')""")
            .stream()
            .map(List::getFirst)
            .collect(Collectors.toSet()));
  }

  /** {@code sql} may have several statements. An invalid one stays as it is. */
  public String qualifyCalls(String sql) {
    if (functionNames.isEmpty()
        || UNQUALIFIED_WORD
            .matcher(sql)
            .results()
            .noneMatch(word -> functionNames.contains(word.group().toLowerCase(Locale.ROOT)))) {
      return sql;
    }
    List<String> statements = new ArrayList<>();
    for (String part : SqlText.splitStatements(sql)) {
      // The semicolon in BEGIN ATOMIC ends no statement.
      statements.add(
          part.equals("END") && !statements.isEmpty() ? statements.removeLast() + "; END" : part);
    }
    List<String> qualified = statements.stream().map(this::qualifyStatement).toList();
    return qualified.equals(statements) ? sql : String.join("; ", qualified);
  }

  private String qualifyStatement(String sql) {
    try {
      return NameQualifier.qualifyBuiltInCalls(sql, functionNames::contains);
    } catch (SqlException _) {
      return sql;
    }
  }
}
