package dev.convoy.cli.transfer.backup;

import com.google.common.collect.Streams;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SequenceAdvancer;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Decides whether a restored table can use the cluster's type, function or sequence. */
final class SharedObjects {
  private static final Pattern SEQUENCE_POSITION =
      Pattern.compile(
          "(?s).* INCREMENT (?<sign>-?)\\d.*, (?<value>-?\\d+), (?<called>true|false)\\)");

  private SharedObjects() {}

  /**
   * Returns false if the cluster lacks the object, and raises 42710 if it has an incompatible one.
   */
  static boolean tryReuse(
      Client client, BackupManifest.Definition stored, List<BackupManifest.Definition> definitions)
      throws SQLException {
    TableLabel label = TableLabel.parse(stored.table());
    // The name of a function has the ids of its parameter types, which differ between clusters.
    List<List<String>> rows =
        client
            .queryRows(
                "SELECT definition, name FROM convoy.definitions WHERE kind = %s AND schema_name = %s AND starts_with(name, %s)"
                    .formatted(
                        SchemaFormatter.quoteLiteral(stored.kind()),
                        SchemaFormatter.quoteLiteral(label.schema()),
                        SchemaFormatter.quoteLiteral(label.name().replaceFirst("(?s)\\(.*", ""))))
            .stream()
            .filter(row -> row.get(1).equals(label.name()) || isEqual(row.getFirst(), stored.sql()))
            .toList();
    if (rows.stream()
        .anyMatch(row -> row.getFirst().endsWith(BackupCatalog.Definition.UNKNOWN_POSITION))) {
      SqlException failure = Sequences.createUnknownPosition(label.name());
      throw new SQLException(failure.getMessage(), failure.getState().getCode(), failure);
    }
    if (!rows.isEmpty() && rows.stream().noneMatch(row -> isCompatible(stored, row.getFirst()))) {
      throw new SQLException(
          "%s %s exists, but is incompatible with that of the backup; rename it, or move it to another schema. The backup has: %s"
              .formatted(stored.kind(), label, stored.sql()),
          SqlState.DUPLICATE_OBJECT.getCode());
    }
    if (!rows.isEmpty() && stored.isTypeOrFunction()) {
      SharedObjectOwners.requireTrustedOwner(client, stored, definitions);
    }
    if (!rows.isEmpty() && stored.kind().equals("sequence")) {
      // The values that the nodes have cached may be those of restored rows.
      new SequenceAdvancer(client)
          .advanceSequence(TableLabel.qualifyName(stored.table()), parsePosition(stored.sql()));
    }
    return !rows.isEmpty();
  }

  private static boolean isCompatible(BackupManifest.Definition stored, String currentSql) {
    return isEqual(currentSql, stored.sql())
        || switch (stored.kind()) {
          case "type" -> parseEnumValues(currentSql).containsAll(parseEnumValues(stored.sql()));
          // Release 0.3.0 printed the path of the definition as a fixed one.
          case "function" ->
              isEqual(convertToFixedPath(currentSql), convertToFixedPath(stored.sql()));
          case "sequence" -> hasReachedPosition(currentSql, stored.sql());
          default -> false;
        };
  }

  private static String convertToFixedPath(String functionSql) {
    return functionSql.replaceFirst(
        " SET (?:%s = |search_path = '%s', )"
            .formatted(
                Pattern.quote(Statement.CreateFunction.FALLBACK_PATH_SETTING),
                Statement.CreateFunction.CALLER_SCHEMAS),
        " SET search_path = ");
  }

  /** Below cluster version 5, no call is printed with its signature. */
  private static boolean isEqual(String currentSql, String storedSql) {
    return currentSql.equals(storedSql)
        || CallSignatures.removeClauses(currentSql).equals(storedSql)
        || currentSql.equals(CallSignatures.removeClauses(storedSql));
  }

  /** Pairs each label with its sort key, which is what a repository's files store. */
  private static Set<Map.Entry<String, Long>> parseEnumValues(String sql) {
    Statement.CreateEnum create =
        (Statement.CreateEnum) SqlParser.parseStatements(sql).getFirst().statement();
    List<Long> sortKeys =
        create.options().isEmpty()
            ? EnumType.listInitialKeys(create.labels().size())
            : create.options().getFirst().values().stream().map(Long::valueOf).toList();
    return Streams.zip(create.labels().stream(), sortKeys.stream(), Map::entry)
        .collect(Collectors.toSet());
  }

  /** A sequence at an earlier position would repeat the values of the restored rows. */
  private static boolean hasReachedPosition(String currentSql, String storedSql) {
    Matcher current = SEQUENCE_POSITION.matcher(currentSql);
    Matcher stored = SEQUENCE_POSITION.matcher(storedSql);
    if (!current.matches()
        || !stored.matches()
        || !current.group("sign").equals(stored.group("sign"))) {
      return false;
    }
    return SequenceAdvancer.hasReached(
        parsePosition(currentSql), parsePosition(storedSql), stored.group("sign").isEmpty());
  }

  private static SequencePosition parsePosition(String sql) {
    MatchResult position = SEQUENCE_POSITION.matcher(sql).results().findFirst().orElseThrow();
    return new SequencePosition(
        Long.parseLong(position.group("value")), Boolean.parseBoolean(position.group("called")));
  }
}
