package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.convoy.subscription.SourceServer;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * What a release stores: the data directory of a killed node, a backup repository and a logical
 * backup of one database. {@link #main} has written them with that release. Each fixture has the
 * objects and checks of the earlier ones, followed by its own.
 */
enum FormatFixture {
  FORMAT_4("format-4"),
  FORMAT_5("format-5");

  static final int SHARD_COUNT = 3;

  /** Both have the objects of objects.sql: one in the Raft snapshots, and one only in the logs. */
  private static final List<String> SCHEMA_NAMES = List.of("in_snapshot", "in_log");

  private final String directoryName;

  FormatFixture(String directoryName) {
    this.directoryName = directoryName;
  }

  Path getArchive() {
    return getFile("stored-data.zip");
  }

  List<String> readExpectedDefinitions() throws IOException {
    return Files.readAllLines(getFile("definitions.txt"));
  }

  /** Replaces the data directory of the only node of {@code cluster} by the stored one. */
  void startStoredNode(TestCluster cluster) throws IOException {
    stopNode(cluster);
    PathUtils.deleteDirectory(cluster.getDataDirectory(1));
    extractDirectory("node", cluster.getDataDirectory(1));
    cluster.startNodes();
    StoredDefinitionUpgradeTest.awaitConversion(cluster);
  }

  /**
   * Restores the backup that {@code --option} has written, after extracting it to {@code
   * directory}.
   */
  void restoreBackup(TestCluster cluster, String option, Path directory) throws IOException {
    extractDirectory("backup-" + option, directory);
    runCommand(cluster, "restore", "--" + option + "=" + directory);
  }

  /** Compares the answers with the recorded ones, and then updates rows under a policy. */
  void checkRows(SqlClient client) throws IOException, SQLException {
    assertThat(runChecks(client))
        .containsExactlyElementsOf(Files.readAllLines(getFile("expected.txt")));
    assertThat(client.queryRows("SELECT id FROM public.orders ORDER BY id"))
        .containsExactly("1", "2");
    for (String schemaName : SCHEMA_NAMES) {
      client.execute("SET search_path = " + schemaName);
      long rowCount = client.execute("UPDATE shipments SET lane = 1 WHERE lane IN (1, 3)");
      client.execute("SET ROLE portal");
      assertThat(client.queryRows("SELECT id FROM shipments")).isNotEmpty().hasSize((int) rowCount);
      client.assertFails("42501", "SELECT cost FROM shipments");
      client.execute("RESET ROLE");
    }
  }

  static List<String> listDefinitions(SqlClient client) throws SQLException {
    client.execute("RESET search_path");
    return client.queryRows("SELECT definition FROM convoy.definitions ORDER BY 1").stream()
        .flatMap(String::lines)
        .toList();
  }

  /** Returns the rows or the SQLSTATE of each statement of checks.sql. Advances the sequences. */
  private List<String> runChecks(SqlClient client) throws IOException, SQLException {
    client.execute("SET TIME ZONE 'UTC'");
    List<String> results = new ArrayList<>();
    for (String schemaName : SCHEMA_NAMES) {
      client.execute("SET search_path = " + schemaName);
      for (String sql : readStatements("checks.sql")) {
        results.add("-- " + schemaName + ": " + sql);
        client.execute("BEGIN");
        try {
          results.addAll(client.queryRows(sql));
        } catch (SQLException failure) {
          results.add("error " + failure.getSQLState());
        }
        client.execute("ROLLBACK");
      }
    }
    return results.stream().flatMap(String::lines).toList();
  }

  static void runCommand(TestCluster cluster, String... arguments) {
    TestCluster.runConvoy(
            Stream.concat(
                    Stream.of(arguments), Stream.of("--hosts=127.0.0.1:" + cluster.getSqlPort(1)))
                .toArray(String[]::new))
        .getCheckedOutput();
  }

  static void stopNode(TestCluster cluster) {
    TestCluster.runConvoy("cluster", "stop", "--directory=" + cluster.getDirectory())
        .getCheckedOutput();
  }

  /** Writes the fixture that {@code arguments[0]} names. Run it in the module's directory. */
  public static void main(String[] arguments) throws Exception {
    valueOf(arguments[0]).writeArchive();
  }

  private void writeArchive() throws Exception {
    Files.deleteIfExists(getArchive());
    try (TestCluster cluster = new TestCluster(1, SHARD_COUNT - 1);
        FileSystem archive = FileSystems.newFileSystem(getArchive(), Map.of("create", true))) {
      writeSnapshots(cluster);
      writeLogTails(cluster);
      for (Path directory : listPaths(cluster, "work")) {
        PathUtils.deleteDirectory(directory);
      }
      PathUtils.copyDirectory(cluster.getDataDirectory(1), archive.getPath("/node"));
      cluster.startNodes();
      for (String option : List.of("repository", "directory")) {
        Path backup = cluster.getDirectory().resolve("backup-" + option);
        runCommand(cluster, "backup", "--" + option + "=" + backup);
        PathUtils.copyDirectory(backup, archive.getPath("/backup-" + option));
      }
    }
  }

  private void writeSnapshots(TestCluster cluster) throws Exception {
    stopNode(cluster);
    // With this limit, a replica saves a snapshot within a second of each entry.
    TestCluster.runConvoy(
            "cluster",
            "start",
            "--directory=" + cluster.getDirectory(),
            "--",
            "--warm-up-rounds=0",
            "--max-log-mb=0")
        .getCheckedOutput();
    runCommand(cluster, "admin", "reshard", "--shards=" + SHARD_COUNT);
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "CREATE ROLE portal; CREATE USER ann PASSWORD 'secret' IN ROLE portal CONNECTION LIMIT"
              + " 5");
      client.execute("ALTER ROLE ann SET statement_timeout = '1min'");
      createDisabledSubscription(client);
      createObjects(client, SCHEMA_NAMES.getFirst());
    }
    Thread.sleep(Duration.ofSeconds(3));
    stopNode(cluster);
  }

  /** Kills the node while a transaction is open. */
  private void writeLogTails(TestCluster cluster) throws IOException, SQLException {
    List<Path> snapshots = listPaths(cluster, "snapshot_\\d+");
    assertThat(snapshots).hasSizeGreaterThan(SHARD_COUNT);
    cluster.startNodes();
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      createObjects(client, SCHEMA_NAMES.getLast());
      Files.write(getFile("expected.txt"), runChecks(client));
      Files.write(getFile("definitions.txt"), listDefinitions(client));
      client.execute(
          "BEGIN; DELETE FROM in_log.shipments WHERE id % 2 = 0; TABLE in_log.shipments");
      ProcessHandle node = cluster.getProcess(1);
      node.destroyForcibly();
      node.onExit().join();
    }
    assertThat(listPaths(cluster, "snapshot_\\d+")).isEqualTo(snapshots);
  }

  private static void createDisabledSubscription(SqlClient client) throws Exception {
    try (ReferenceServer server = SourceServer.start(15);
        SqlClient source = new SqlClient(server.connect())) {
      source.execute(
          "CREATE TABLE orders (id integer PRIMARY KEY); INSERT INTO orders VALUES (1), (2)");
      source.execute("CREATE PUBLICATION orders FOR TABLE orders");
      client.execute(SourceServer.formatCreate("orders", server));
      SourceServer.assertSameRows(source, client, "orders", "TABLE orders");
      client.execute("ALTER SUBSCRIPTION orders DISABLE");
    }
  }

  private void createObjects(SqlClient client, String schemaName) throws IOException, SQLException {
    client.execute(
        """
        CREATE SCHEMA %1$s; SET search_path = %1$s; GRANT USAGE ON SCHEMA %1$s TO portal;
        ALTER DEFAULT PRIVILEGES IN SCHEMA %1$s GRANT INSERT ON TABLES TO ann\
        """
            .formatted(schemaName));
    for (String sql : readStatements("objects.sql")) {
      client.execute(sql);
    }
  }

  private List<String> readStatements(String fileName) throws IOException {
    StringBuilder script = new StringBuilder();
    for (FormatFixture fixture : EnumSet.range(FORMAT_4, this)) {
      script.append(Files.readString(fixture.getFile(fileName)));
    }
    return Splitter.on(";\n").omitEmptyStrings().splitToList(script);
  }

  private Path getFile(String fileName) {
    return Path.of("src/test/resources", directoryName, fileName);
  }

  private void extractDirectory(String name, Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getArchive())) {
      PathUtils.copyDirectory(archive.getPath("/", name), target);
    }
  }

  private static List<Path> listPaths(TestCluster cluster, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(1))) {
      return paths
          .filter(path -> path.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }
}
