package dev.convoy.server.session;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.parser.SqlParser;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.system.StoredNames;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import java.util.HashSet;
import java.util.Set;

/**
 * Cuts the identifiers of a client's SQL to 63 bytes. It changes the text, so that stored
 * definitions and other nodes see the same names. An identifier that is exactly the name of an
 * existing object stays whole: the catalog can have longer names, with equal prefixes too.
 */
final class LongNames {
  private LongNames() {}

  /** {@code names} are the long identifiers of {@code sql}. */
  static String truncateNames(
      String sql, Set<String> names, Cluster cluster, ClientChannel client) {
    Set<String> newNames = new HashSet<>(names);
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      newNames.removeAll(StoredNames.listLongNames(snapshot));
    }
    return SqlParser.truncateNames(
        sql,
        newNames,
        name ->
            client.sendNotice(
                SqlState.NAME_TOO_LONG,
                "identifier \"%s\" will be truncated to \"%s\""
                    .formatted(name, Strings.truncateName(name))));
  }
}
