package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommandInZone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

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
          SELECT table_name, column_name, rank() OVER (PARTITION BY table_name ORDER BY ordinal_position), column_default, is_nullable,
            data_type, character_maximum_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision,
            collation_name, udt_name, is_updatable
          FROM information_schema.columns WHERE table_schema = 'public'""",
          "SELECT relname, relkind, reloptions::text FROM pg_catalog.pg_class WHERE relnamespace = 2200",
          "SELECT * FROM pg_catalog.pg_indexes WHERE schemaname = 'public'",
          "SELECT * FROM pg_catalog.pg_views WHERE schemaname = 'public'",
          "SELECT * FROM convoy.role_memberships WHERE member_name <> 'outsider'",
          "SELECT * FROM convoy.privileges WHERE object_kind <> 'future_relations' OR grantee_name <> 'outsider'",
          "SELECT rolname, rolsuper, rolcanlogin, rolconfig::text, rolconnlimit, rolvaliduntil::text FROM pg_catalog.pg_roles WHERE rolname <> 'outsider'",
          "SELECT kind, name, definition FROM convoy.definitions WHERE definition NOT LIKE '%outsider%' AND name NOT LIKE 'the future tables %'");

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

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("random.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.databaseCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresAnEqualDatabase(long seed, @TempDir Path directory) throws Exception {
    compareRestoredDatabase(seed, 0, "--directory=" + directory);
  }

  /** Every other target has the shard count of the source. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresAnEqualDatabaseFromARepository(long seed, @TempDir Path directory) throws Exception {
    compareRestoredDatabase(seed, Math.floorMod(seed, targets.size()), "--repository=" + directory);
  }

  private static void compareRestoredDatabase(long seed, int targetIndex, String locationOption)
      throws Exception {
    TestCluster target = targets.get(targetIndex);
    SqlClient reader = readers.get(targetIndex);
    TransferCommands.clearCluster(writer);
    TransferCommands.clearCluster(reader);
    Random random = new Random(seed);
    List<String> statements = new RandomDatabase(random, writer).createObjects();
    String description = "seed " + seed + ":\n" + String.join(";\n", statements);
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
            ZONES.get(random.nextInt(ZONES.size())), target, "restore", locationOption);
    assertThat(restore.exitStatus()).as("%s%s", restore.output(), description).isZero();

    String settingName = targetSetting.substring(0, targetSetting.indexOf(' '));
    if (statements.stream()
        .noneMatch(sql -> sql.startsWith("ALTER ROLE ALL SET " + settingName + " "))) {
      reader.execute("ALTER ROLE ALL RESET " + settingName);
    }
    Map<String, List<String>> actual = readDatabase(reader);
    readDatabase(writer)
        .forEach(
            (query, rows) ->
                assertThat(actual.get(query))
                    .as("%s%n%s", query, description)
                    .containsExactlyInAnyOrderElementsOf(rows));
  }

  /** Reads the rows in binary, so that no flaw of the text format can hide a difference. */
  private static Map<String, List<String>> readDatabase(SqlClient client)
      throws SQLException, IOException {
    client.execute("SET TimeZone = 'UTC'");
    Map<String, List<String>> results = new LinkedHashMap<>();
    for (String query : CATALOG_QUERIES) {
      results.put(query, client.queryRows(query));
    }
    for (String name :
        client.queryRows("SELECT name FROM convoy.definitions WHERE kind IN ('table', 'view')")) {
      String query =
          "SELECT * FROM " + SchemaFormatter.qualifyName("public", name) + " ORDER BY id";
      ByteArrayOutputStream rows = new ByteArrayOutputStream();
      CopyManager copier = client.connection().unwrap(PGConnection.class).getCopyAPI();
      try {
        copier.copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)", rows);
        results.put(query, List.of(HexFormat.of().formatHex(rows.toByteArray())));
      } catch (SQLException failure) {
        // The owner of a view may lack a privilege.
        assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("42501");
        results.put(query, List.of(failure.getMessage()));
      }
    }
    return results;
  }
}
