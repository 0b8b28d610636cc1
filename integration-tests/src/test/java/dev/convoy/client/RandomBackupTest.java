package dev.convoy.client;

import static dev.convoy.client.DatabaseProbe.USER_SCHEMAS;
import static dev.convoy.client.TransferCommands.runCommand;
import static dev.convoy.client.TransferCommands.runCommandInZone;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backs up random databases, restores them into a cluster with other defaults, and compares. */
class RandomBackupTest {
  private static final List<String> ZONES = List.of("UTC", "Pacific/Kiritimati", "America/Adak");

  /**
   * Only the target has the role {@code outsider}, which must get nothing but its future tables.
   */
  private static final List<String> CATALOG_QUERIES =
      List.of(
          // As in PostgreSQL, a restore closes the gaps that dropped columns leave in
          // ordinal_position.
          """
          SELECT table_name, column_name, rank() OVER (PARTITION BY table_schema, table_name ORDER BY ordinal_position), column_default, is_nullable,
            data_type, character_maximum_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision,
            collation_name, udt_name, is_updatable
          FROM information_schema.columns WHERE table_schema"""
              + USER_SCHEMAS,
          "SELECT nspname, relname, relkind, reloptions::text, relrowsecurity, relforcerowsecurity FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname"
              + USER_SCHEMAS,
          "SELECT * FROM pg_catalog.pg_policies",
          "SELECT * FROM pg_catalog.pg_matviews",
          "SELECT * FROM pg_catalog.pg_sequences",
          "SELECT conrelid::regclass::text, conname, convalidated, pg_get_constraintdef(oid) FROM pg_catalog.pg_constraint",
          "SELECT * FROM pg_catalog.pg_indexes WHERE schemaname" + USER_SCHEMAS,
          "SELECT * FROM pg_catalog.pg_views WHERE schemaname" + USER_SCHEMAS,
          "SELECT * FROM convoy.role_memberships WHERE member_name <> 'outsider'",
          "SELECT * FROM convoy.privileges WHERE object_kind <> 'future_relations' OR grantee_name <> 'outsider'",
          "SELECT rolname, rolsuper, rolcanlogin, rolconfig::text, rolconnlimit, rolvaliduntil::text FROM pg_catalog.pg_roles WHERE rolname <> 'outsider'",
          "SELECT kind, name, definition FROM convoy.definitions WHERE definition NOT LIKE '%outsider%' AND name NOT LIKE 'the future tables %'");

  private static final Pattern LISTED_OBJECT =
      Pattern.compile("\n  --object='((?:'\\\\''|[^'])*+)'");

  private static TestCluster source;
  private static List<TestCluster> targets;

  // These sessions predate all default settings.
  private static SqlClient writer;
  private static List<SqlClient> readers;

  @BeforeAll
  static void startClusters() throws SQLException {
    source = new TestCluster(1, 2);
    targets = List.of(new TestCluster(1, 3), new TestCluster(1, 2));
    writer = new SqlClient(source.connect(1));
    readers =
        List.of(
            new SqlClient(targets.getFirst().connect(1)),
            new SqlClient(targets.getLast().connect(1)));
  }

  @AfterAll
  static void stopClusters() throws SQLException {
    writer.close();
    for (SqlClient reader : readers) {
      reader.close();
    }
    source.close();
    targets.forEach(TestCluster::close);
  }

  /** In the seeds 7, 8, 12 and 103, a check or policy calls a function with an invalid body. */
  static LongStream listSeeds() {
    Long firstSeed = Long.getLong("random.firstSeed");
    Long databaseCount = Long.getLong("random.databaseCount");
    return firstSeed == null && databaseCount == null
        ? LongStream.concat(LongStream.rangeClosed(1, 8), LongStream.of(12, 103))
        : LongStream.iterate(requireNonNullElse(firstSeed, 1L), seed -> seed + 1)
            .limit(requireNonNullElse(databaseCount, 6L));
  }

  /** Each kind of backup goes to the target with the source's shard count for every other seed. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresAnEqualDatabaseAndTable(long seed, @TempDir Path directory) throws Exception {
    for (SqlClient client : List.of(writer, readers.getFirst(), readers.getLast())) {
      dropRelations(client);
      client.execute(
          "DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC");
      TransferCommands.clearCluster(client);
    }
    Random random = new Random(seed);
    List<String> statements = new RandomDatabase(random, writer).createObjects();
    String description = "seed " + seed + ":\n" + String.join(";\n", statements);
    List<String> locationOptions =
        List.of(
            "--directory=" + directory.resolve("logical"),
            "--repository=" + directory.resolve("repository"));
    for (int index = 0; index < locationOptions.size(); index++) {
      int targetIndex = Math.floorMod(seed + index, targets.size());
      copyDatabase(random, targetIndex, locationOptions.get(index), statements, description);
    }
    // The restored sequences continue after the values that the source's node has cached.
    List<String> positionChanges = listPositionChanges();
    for (String sql : positionChanges) {
      writer.execute(sql);
    }
    compareResults(
        readers,
        description,
        probe -> {
          for (String query : CATALOG_QUERIES) {
            probe.recordQuery(query);
          }
          probe.probeAllObjects();
        });

    int targetIndex = Math.floorMod(seed / 4, targets.size());
    // This undoes the calls of nextval in the probes.
    for (String sql : positionChanges) {
      writer.execute(sql);
      readers.get(targetIndex).execute(sql);
    }
    compareRestoredTable(
        seed, targetIndex, locationOptions.get(Math.floorMod(seed, 2)), description);
  }

  /** Returns the statements that return each sequence of the source to its present position. */
  private static List<String> listPositionChanges() throws SQLException {
    List<String> statements = new ArrayList<>();
    for (String sequence : DatabaseProbe.listRelations(writer, "S")) {
      statements.add(
          "SELECT setval(%s, %s)"
              .formatted(
                  SchemaFormatter.quoteLiteral(sequence),
                  writer.queryValue("SELECT last_value || ', ' || is_called FROM " + sequence)));
    }
    return statements;
  }

  /** The target has the types, functions and sequences of the table for half of the seeds. */
  private static void compareRestoredTable(
      long seed, int targetIndex, String locationOption, String description) throws SQLException {
    SqlClient reader = readers.get(targetIndex);
    List<String> tables = DatabaseProbe.listRelations(writer, "r");
    assumeThat(tables).isNotEmpty();
    String table = tables.get(Math.floorMod(seed, tables.size()));
    QualifiedName name = QualifiedName.parse(table);
    reader.execute("DROP TABLE " + table + " CASCADE");
    if (seed / 2 % 2 == 0) {
      dropObjects(reader);
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "restore",
                locationOption,
                "--table=" + new TableLabel(name.schema(), name.name())));
    if (locationOption.startsWith("--directory=") && seed % 3 == 0) {
      TransferCommands.removeDependencies(Path.of(locationOption.replace("--directory=", "")));
    }
    CommandResult restore = runCommand(targets.get(targetIndex), arguments.toArray());
    List<String> listedOptions =
        LISTED_OBJECT
            .matcher(restore.output())
            .results()
            .map(match -> "--object=" + match.group(1).replace("'\\''", "'"))
            .toList();
    if (!listedOptions.isEmpty()) {
      assertThat(restore.exitStatus()).isEqualTo(3);
      reader.execute("DROP TABLE " + table + " CASCADE");
      arguments.addAll(listedOptions);
      restore = runCommand(targets.get(targetIndex), arguments.toArray());
    }
    assertThat(restore.exitStatus()).as("%s%s", restore.output(), description).isZero();
    compareResults(
        List.of(reader),
        description,
        probe -> {
          probe.recordQuery(
              "SELECT kind, definition FROM convoy.definitions WHERE kind <> 'function' AND (schema_name, name) = (%s, %s)"
                  .formatted(
                      SchemaFormatter.quoteLiteral(name.schema()),
                      SchemaFormatter.quoteLiteral(name.name())));
          probe.recordQuery(
              "SELECT indexdef FROM pg_catalog.pg_indexes WHERE (schemaname, tablename) = (%s, %s)"
                  .formatted(
                      SchemaFormatter.quoteLiteral(name.schema()),
                      SchemaFormatter.quoteLiteral(name.name())));
          probe.probeRelation(table);
        });
  }

  /** Keeps the schemas, the roles and the sequence that regclass values name. */
  private static void dropObjects(SqlClient client) throws SQLException {
    dropRelations(client);
    dropKinds(client, "sequence", "type", "function");
  }

  /** No overload can be dropped while a table or a domain calls its name. */
  private static void dropRelations(SqlClient client) throws SQLException {
    dropKinds(client, "materialized view", "view", "table", "domain");
  }

  private static void dropKinds(SqlClient client, String... kinds) throws SQLException {
    for (String kind : kinds) {
      String query =
          kind.equals("function")
              ? "SELECT oid::regprocedure::text FROM pg_catalog.pg_proc WHERE pronamespace <> 11 ORDER BY oid DESC"
              : "SELECT quote_ident(schema_name) || '.' || quote_ident(name) FROM convoy.definitions WHERE name <> 'anchor' AND kind = '"
                  + kind
                  + "'";
      for (String name : client.queryRows(query)) {
        client.execute("DROP " + kind + " IF EXISTS " + name + " CASCADE");
      }
    }
  }

  private static void copyDatabase(
      Random random,
      int targetIndex,
      String locationOption,
      List<String> statements,
      String description)
      throws SQLException {
    SqlClient reader = readers.get(targetIndex);
    String targetSetting =
        RandomDatabase.SETTINGS.get(random.nextInt(RandomDatabase.SETTINGS.size()));
    reader.execute(
        "CREATE ROLE outsider; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO outsider; ALTER ROLE ALL SET "
            + targetSetting);

    CommandResult backup =
        runCommandInZone(
            ZONES.get(random.nextInt(ZONES.size())),
            source,
            "backup",
            locationOption,
            "--part-rows=" + (2 + random.nextInt(9)));
    assertThat(backup.exitStatus()).as("%s%s", backup.output(), description).isZero();
    CommandResult restore =
        runCommandInZone(
            ZONES.get(random.nextInt(ZONES.size())),
            targets.get(targetIndex),
            "restore",
            locationOption);
    assertThat(restore.exitStatus()).as("%s%s", restore.output(), description).isZero();

    String settingName = targetSetting.substring(0, targetSetting.indexOf(' '));
    if (statements.stream()
        .noneMatch(sql -> sql.startsWith("ALTER ROLE ALL SET " + settingName + " "))) {
      reader.execute("ALTER ROLE ALL RESET " + settingName);
    }
  }

  private static void compareResults(
      List<SqlClient> clients, String description, ThrowingConsumer<DatabaseProbe> action)
      throws SQLException {
    DatabaseProbe expected = new DatabaseProbe(writer);
    action.accept(expected);
    for (SqlClient client : clients) {
      DatabaseProbe actual = new DatabaseProbe(client);
      action.accept(actual);
      expected
          .getResults()
          .forEach(
              (query, rows) ->
                  assertThat(actual.getResults().get(query))
                      .as("%s%ntarget %d, %s", query, readers.indexOf(client), description)
                      .containsExactlyInAnyOrderElementsOf(rows));
    }
  }
}
