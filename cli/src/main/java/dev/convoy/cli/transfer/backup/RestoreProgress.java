package dev.convoy.cli.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The table from which a restore resumes. Each step commits together with its rows here. */
record RestoreProgress(String tableName) {
  private static final Pattern DEPENDENT_OBJECTS = Pattern.compile("2BP01");

  /** What a row of the table records. */
  enum EntryKind {
    /** The {@link RestoreSource#identity} of the backup. */
    BACKUP,
    /** The restore has created the schema of this table. */
    CREATED_SCHEMA,
    /** A check that precedes the rows of a logical restore. */
    EARLY_CHECK,
    NEXT_STEP,
    /** A statement that was left out, with the reason. */
    OMISSION,
    OMITTED_VIEW,
    PART,
    REUSED_OBJECT,
    /** A hash of the OIDs of the created tables. */
    TABLES;

    private String toLiteral() {
      return SchemaFormatter.quoteLiteral(name().toLowerCase(Locale.ROOT));
    }
  }

  boolean hasTable(Client client) throws SQLException {
    return !client
        .queryRows("SELECT 1 FROM pg_catalog.pg_tables WHERE tablename = '" + tableName + "'")
        .isEmpty();
  }

  /** The primary key keeps two concurrent runs from committing the same step. */
  void createTable(Client client, String backupIdentity) throws SQLException {
    boolean hasSchema = client.hasSchema(SchemaNames.PUBLIC);
    client.createMissingSchema(SchemaNames.PUBLIC);
    client.execute(
        "CREATE TABLE " + tableName + " (kind text, entry text, PRIMARY KEY (entry, kind))");
    insertEntry(client, EntryKind.BACKUP, backupIdentity);
    if (!hasSchema) {
      insertEntry(client, EntryKind.CREATED_SCHEMA, SchemaNames.PUBLIC);
    }
  }

  /** Also drops the schema, if it exists only for this table. */
  void dropTable(Client client) throws SQLException {
    boolean hasCreatedSchema = !readEntries(client, EntryKind.CREATED_SCHEMA).isEmpty();
    client.execute("DROP TABLE " + tableName);
    if (hasCreatedSchema) {
      var _ = StatementRunner.findFailure(client, "DROP SCHEMA public", DEPENDENT_OBJECTS);
    }
  }

  void requireBackup(Client client, String backupIdentity) throws SQLException, IOException {
    if (!readEntries(client, EntryKind.BACKUP).equals(List.of(backupIdentity))) {
      throw createRestartFailure(
          "the interrupted restore was of another backup or release, or has lost its progress");
    }
  }

  void recordTables(Client client, Collection<String> labels) throws SQLException {
    insertEntry(client, EntryKind.TABLES, hashOids(client, labels));
  }

  void requireUnchangedTables(Client client, Collection<String> labels)
      throws SQLException, IOException {
    if (!readEntries(client, EntryKind.TABLES).equals(List.of(hashOids(client, labels)))) {
      throw createRestartFailure(
          "a table of the interrupted restore was dropped, renamed or replaced");
    }
  }

  private static String hashOids(Client client, Collection<String> labels) throws SQLException {
    Set<String> labelSet = Set.copyOf(labels);
    List<List<String>> tables =
        client
            .queryRows(
                """
                SELECT n.nspname, c.relname, c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
                WHERE c.relkind IN ('r', 'm') ORDER BY c.oid""")
            .stream()
            .filter(row -> labelSet.contains(new TableLabel(row.get(0), row.get(1)).toString()))
            .toList();
    return Hashing.sha256().hashString(tables.toString(), UTF_8).toString();
  }

  IOException createRestartFailure(String cause) {
    return new IOException(
        "%s; drop the table %s and the restored objects, and start the restore again"
            .formatted(cause, tableName));
  }

  /** Returns nothing before the first commit. */
  Optional<Integer> findNextStepIndex(Client client) throws SQLException {
    return readEntries(client, EntryKind.NEXT_STEP).stream()
        .map(Integer::valueOf)
        .max(Integer::compare);
  }

  void insertEntry(Client client, EntryKind kind, String value) throws SQLException {
    client.execute(
        "INSERT INTO %s VALUES (%s, %s)"
            .formatted(tableName, kind.toLiteral(), SchemaFormatter.quoteLiteral(value)));
  }

  List<String> readEntries(Client client, EntryKind kind) throws SQLException {
    return client
        .queryRows(
            "SELECT entry FROM %s WHERE kind = %s ORDER BY entry"
                .formatted(tableName, kind.toLiteral()))
        .stream()
        .map(List::getFirst)
        .toList();
  }
}
