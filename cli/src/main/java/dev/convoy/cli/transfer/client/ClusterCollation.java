package dev.convoy.cli.transfer.client;

import dev.convoy.types.DefaultCollation;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Pattern;

/** The default collation of the cluster that an import or a restore writes to. */
public record ClusterCollation(Client client) {
  private static final Pattern CASE_OR_CLASS_OPERATION =
      Pattern.compile(
          "(?i)\\b(?:lower|upper|initcap|regexp_\\w+)\"?\\s*\\(|\\b(?:ILIKE|SIMILAR)\\b|~~\\*|(?<!~)~(?!~)"
              + "|\\bsubstring\"?\\s*\\((?![\\w.\"]+(?:,| FROM)\\s*\\d)");

  /**
   * Returns false only if the definition {@code sql} has the same results under every collation,
   * because it neither maps a case nor matches a regular expression.
   */
  public static boolean mayAffect(String sql) {
    return CASE_OR_CLASS_OPERATION.matcher(sql).find();
  }

  /** Returns C also for {@link DefaultCollation#LEGACY_C}. */
  public DefaultCollation readDefault() throws SQLException {
    return DefaultCollation.parseName(
        client.queryRows("SELECT datctype FROM pg_catalog.pg_database").getFirst().getFirst());
  }

  /** Makes {@code collation} the default, or returns why the cluster keeps another one. */
  public Optional<String> trySetDefault(DefaultCollation collation) throws SQLException {
    return client.tryExecute(collation.formatAlteration());
  }
}
