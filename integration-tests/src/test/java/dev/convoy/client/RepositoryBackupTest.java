package dev.convoy.client;

import static dev.convoy.client.TransferCommands.clearCluster;
import static dev.convoy.client.TransferCommands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.S3Server;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backups to a directory and to S3, and their restores into a cluster with the same shard count.
 */
class RepositoryBackupTest {
  private static final Path FORMAT_1_REPOSITORY =
      Path.of("src/test/resources/repository-format-1").toAbsolutePath();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String CHECKSUM_QUERY =
      """
      SELECT count(*), sum(id * lane), sum(cost), max(note), (SELECT count(*) || ' ' || sum(id * lane) FROM convoy_index.by_lane),
        (SELECT string_agg(id || name, '' ORDER BY id) FROM depots) FROM shipments""";

  private static TestCluster source;
  private static TestCluster target;
  private static S3Server server;

  @TempDir private Path directory;

  @BeforeAll
  static void startServers(@TempDir Path serverDirectory) throws Exception {
    server = new S3Server(serverDirectory);
    source = new TestCluster(3, 4);
    target = new TestCluster(3, 4);
  }

  @AfterAll
  static void stopServers() {
    server.close();
    source.close();
    target.close();
  }

  @BeforeEach
  void clearServers() throws SQLException {
    server.setFaults(_ -> Optional.empty());
    for (TestCluster cluster : List.of(source, target)) {
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        clearCluster(client);
      }
    }
  }

  /**
   * The tables get segments with deleted rows, recent rows, a spread key, and added and dropped
   * columns.
   */
  private static void createTables(int rowCount) throws SQLException {
    executeSql(
        source,
        1,
        """
        CREATE TABLE shipments (id bigint PRIMARY KEY, dropped text, lane int, day date, note text);
        CREATE INDEX by_lane ON shipments (lane, day) INCLUDE (id);
        CREATE TABLE depots (id serial PRIMARY KEY, name text UNIQUE) WITH (distribution = replicated);
        INSERT INTO depots (name) VALUES ('Kiel'), ('Graz');
        INSERT INTO shipments SELECT i, 'x', greatest(i %% 100, 50), date '2026-01-01' + i / 10000, md5(i::text) FROM generate_series(1, %d) i"""
            .formatted(rowCount));
    executeSql(
        source,
        2,
        "DELETE FROM shipments WHERE id % 97 = 0; ALTER TABLE shipments DROP dropped, ADD cost int DEFAULT 7");
    executeSql(
        source,
        3,
        "UPDATE shipments SET lane = 3, cost = 8 WHERE id % 211 = 0; UPDATE shipments SET cost = 9 WHERE id % 223 = 0");
  }

  private static void executeSql(TestCluster cluster, int nodeId, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(nodeId))) {
      client.execute(sql);
    }
  }

  private static String queryValue(TestCluster cluster, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(2))) {
      return client.queryValue(sql);
    }
  }

  private static void assertEqualRows() throws SQLException {
    assertThat(queryValue(target, CHECKSUM_QUERY)).isEqualTo(queryValue(source, CHECKSUM_QUERY));
  }

  private static String formatHosts(TestCluster cluster) {
    return IntStream.rangeClosed(1, 3)
        .mapToObj(id -> "127.0.0.1:" + cluster.getSqlPort(id))
        .collect(Collectors.joining(",", "--hosts=", ""));
  }

  private CommandResult runOnS3(String... arguments) {
    Map<String, String> environment = new HashMap<>(TestCluster.getLauncherEnvironment());
    environment.putAll(S3Server.KEY_VARIABLES);
    return CommandResult.run(
        environment,
        Streams.concat(
                Stream.of(TestCluster.LAUNCHER.toString()),
                Stream.of(arguments),
                Stream.of(
                    "--repository=s3://" + S3Server.BUCKET + "/" + directory.getFileName(),
                    "--s3-endpoint=" + server.getEndpoint()))
            .toList());
  }

  private static String fetchPage(int nodeId, String path) throws IOException {
    try (InputStream page =
        URI.create("http://127.0.0.1:" + source.getHttpPort(nodeId) + path).toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }

  private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    for (Stopwatch stopwatch = Stopwatch.createStarted(); !condition.call(); Thread.sleep(100)) {
      assertThat(stopwatch.elapsed()).as("the time until " + description).isLessThan(TIMEOUT);
    }
  }

  private long measureAddedBytes() {
    long previousBytes = FileUtils.sizeOfDirectory(directory.toFile());
    runCommand(source, "backup", "--repository", directory).getCheckedOutput();
    return FileUtils.sizeOfDirectory(directory.toFile()) - previousBytes;
  }

  @Test
  void restoresAnEarlierStateThatAcceptsWritesOnEveryNode() throws Exception {
    createTables(100_000);
    long firstBytes = measureAddedBytes();
    String expected = queryValue(source, CHECKSUM_QUERY);
    OffsetDateTime time = OffsetDateTime.now(ZoneOffset.ofHours(-7));
    executeSql(source, 1, "DELETE FROM shipments WHERE id % 1000 = 1");
    assertThat(measureAddedBytes()).isLessThan(firstBytes / 20);

    executeSql(source, 1, "DROP TABLE shipments");
    runCommand(source, "restore", "--repository", directory, "--to-time", time, "--table=shipments")
        .getCheckedOutput();
    assertThat(queryValue(source, CHECKSUM_QUERY)).isEqualTo(expected);
    // A new cluster would allocate the row ids that the segments have.
    try (TestCluster fresh = new TestCluster(2, 4)) {
      runCommand(fresh, "restore", "--repository", directory, "--to-time", time).getCheckedOutput();
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        executeSql(
            fresh,
            nodeId,
            "INSERT INTO shipments SELECT -i, 50, '2026-01-01' FROM generate_series(1, 50000) i");
        executeSql(fresh, nodeId, "DELETE FROM shipments WHERE id < 0");
        assertThat(queryValue(fresh, CHECKSUM_QUERY)).isEqualTo(expected);
      }
      assertThat(
              Long.parseLong(
                  queryValue(fresh, "INSERT INTO depots (name) VALUES ('Linz') RETURNING id")))
          .isGreaterThan(2);
      assertThatThrownBy(() -> executeSql(fresh, 1, "INSERT INTO depots (name) VALUES ('Kiel')"))
          .hasMessageContaining("duplicate key");
      assertThatThrownBy(() -> executeSql(fresh, 1, "INSERT INTO shipments VALUES (96)"))
          .hasMessageContaining("duplicate key");
      assertThat(queryValue(fresh, "INSERT INTO shipments VALUES (97) RETURNING cost"))
          .isEqualTo("7");
    }
  }

  @Test
  void reportsADamagedPackAndResumesOnceItIsRepaired() throws Exception {
    createTables(20_000);
    runCommand(source, "backup", "--repository", directory).getCheckedOutput();
    Path pack =
        FileUtils.listFiles(directory.toFile(), new String[] {"pack"}, true)
            .iterator()
            .next()
            .toPath();
    byte[] bytes = Files.readAllBytes(pack);
    bytes[bytes.length / 2] ^= 1;
    Files.write(pack, bytes);
    assertThat(
            TestCluster.runConvoy("repository", "verify", "--repository=" + directory)
                .getCheckedOutput(1))
        .contains(pack + " is corrupt");
    assertThat(runCommand(target, "restore", "--repository", directory).getCheckedOutput(1))
        .contains(pack + " is corrupt");
    for (String sql :
        List.of(
            "TABLE shipments",
            "TABLE convoy_index.by_lane",
            "SELECT 1 FROM shipments WHERE id = 1",
            "INSERT INTO depots VALUES (9)")) {
      assertThatThrownBy(() -> executeSql(target, 2, sql))
          .hasMessageContaining("not completely restored");
    }
    Files.delete(pack);
    assertThat(runCommand(target, "restore", "--repository", directory).getCheckedOutput(1))
        .contains(pack + " is missing");
    bytes[bytes.length / 2] ^= 1;
    Files.write(pack, bytes);
    assertThat(runCommand(target, "restore", "--repository", directory).getCheckedOutput())
        .contains("Resuming");
    assertEqualRows();
    assertThat(runCommand(target, "restore", "--repository", directory).getCheckedOutput(1))
        .contains("already exists");
  }

  @Test
  void survivesTheKillOfTheCoordinatorDuringABackupAndARestore() throws Exception {
    createTables(50_000);
    for (TestCluster cluster : List.of(source, target)) {
      ProcessHandle coordinator = cluster.getProcess(1);
      server.setFaults(
          request -> {
            if (request.getRequestURI().getPath().endsWith(".pack")) {
              coordinator.destroyForcibly();
            }
            return Optional.empty();
          });
      runOnS3(cluster.equals(source) ? "backup" : "restore", formatHosts(cluster))
          .getCheckedOutput();
      assertThatThrownBy(() -> cluster.connect(1)).isInstanceOf(SQLException.class);
      cluster.startNodes();
    }
    assertEqualRows();
  }

  @Test
  void repeatsThrottledRequestsAndReportsLastingErrors() throws Exception {
    createTables(20_000);
    Set<String> throttledRequests = ConcurrentHashMap.newKeySet();
    server.setFaults(
        request ->
            Optional.of(new S3Server.Fault(503, "SlowDown"))
                .filter(
                    _ ->
                        throttledRequests.add(
                            request.getRequestMethod() + request.getRequestURI())));
    runOnS3("backup", formatHosts(source)).getCheckedOutput();
    server.setFaults(
        request ->
            Optional.of(new S3Server.Fault(500, "InternalError"))
                .filter(_ -> request.getRequestURI().getPath().endsWith(".pack")));
    assertThat(runOnS3("repository", "verify").getCheckedOutput(1)).contains("InternalError");
    assertThat(runOnS3("restore", formatHosts(target)).getCheckedOutput(1))
        .contains("InternalError");
    server.setFaults(_ -> Optional.of(new S3Server.Fault(503, "SlowDown")));
    assertThat(runOnS3("backup", formatHosts(source)).getCheckedOutput(1)).contains("SlowDown");
    server.setFaults(_ -> Optional.empty());
    runOnS3("restore", formatHosts(target)).getCheckedOutput();
    assertEqualRows();
  }

  @Test
  void runsAScheduleAndReportsAFullStoreWithoutTheKeys() throws Exception {
    createTables(1000);
    runOnS3("backup", "--every=1s", "--keep=2s", formatHosts(source)).getCheckedOutput();
    waitUntil(
        "the first backup is pruned",
        () -> !runOnS3("repository", "list").getCheckedOutput().contains("\n1 "));
    server.setFaults(
        request ->
            Optional.of(new S3Server.Fault(507, "StorageFull"))
                .filter(_ -> request.getRequestMethod().equals("PUT")));
    Pattern failures = Pattern.compile("convoy_backup_failures\\{repository=\"s3[^}]*} [1-9]");
    for (int nodeId : List.of(1, 2, 3)) {
      waitUntil(
          "the failure is in the metrics",
          () -> failures.matcher(fetchPage(nodeId, "/metrics")).find());
      assertThat(fetchPage(nodeId, "/")).contains("StorageFull");
      assertThat(
              fetchPage(nodeId, "/")
                  + fetchPage(nodeId, "/metrics")
                  + Files.readString(source.getDirectory().resolve("node-" + nodeId + ".log")))
          .contains("convoy_backup_age_seconds")
          .doesNotContain(S3Server.KEY_VARIABLES.values());
    }
    executeSql(source, 1, "DELETE FROM shipments WHERE id < 100");
    Instant writeTime = Instant.now();
    server.setFaults(_ -> Optional.empty());
    waitUntil(
        "a backup has the write",
        () ->
            Pattern.compile("\\S+Z")
                .matcher(runOnS3("repository", "list").getCheckedOutput())
                .results()
                .anyMatch(time -> Instant.parse(time.group()).isAfter(writeTime.plusSeconds(1))));
    assertThat(fetchPage(1, "/metrics")).doesNotContainPattern(failures);
    runOnS3("repository", "verify").getCheckedOutput();
    runOnS3("backup", "--every=off", formatHosts(source)).getCheckedOutput();
    waitUntil("the schedule has ended", () -> !fetchPage(1, "/").contains("every 1 s"));
    runOnS3("restore", formatHosts(target)).getCheckedOutput();
    assertEqualRows();
  }

  @Test
  void finishesABackupAfterItsShardsWereReplaced() throws Exception {
    createTables(20_000);
    CompletableFuture<Boolean> uploadStart = new CompletableFuture<>();
    CompletableFuture<Boolean> switchEnd = new CompletableFuture<>();
    server.setFaults(
        request -> {
          if (request.getRequestURI().getPath().endsWith(".pack")) {
            uploadStart.complete(true);
            switchEnd.join();
          }
          return Optional.empty();
        });
    CompletableFuture<CommandResult> backup =
        CompletableFuture.supplyAsync(
            () -> runOnS3("backup", formatHosts(source)), Thread::startVirtualThread);
    try {
      uploadStart.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      waitUntil(
          "the backup holds no snapshot", () -> source.readMetric(1, "convoy_open_snapshots") == 0);
      runCommand(source, "admin", "reshard", "--shards=2").getCheckedOutput();
    } finally {
      switchEnd.complete(true);
    }
    backup.join().getCheckedOutput();
    runOnS3("restore", formatHosts(target)).getCheckedOutput();
    assertEqualRows();
    executeSql(target, 1, "DROP TABLE shipments, depots");
    runOnS3("backup", "--keep=0s", formatHosts(source)).getCheckedOutput();
    runOnS3("restore", formatHosts(target)).getCheckedOutput();
    assertEqualRows();
    runCommand(source, "admin", "reshard", "--shards=4").getCheckedOutput();
  }

  @Test
  void refusesOtherRolesAndInvalidOptions() throws SQLException {
    executeSql(source, 1, "CREATE ROLE clerk LOGIN");
    assertThat(
            runCommand(source, "backup", "--repository", directory, "--user=clerk")
                .getCheckedOutput(1))
        .contains("only a superuser");
    assertThat(directory).isEmptyDirectory();
    Map.of(
            "backup",
            "either --directory or --repository",
            "backup --repository=gs://bucket",
            "s3://BUCKET/PREFIX",
            "backup --every=5 --repository=" + directory,
            "--every 5 is not",
            "restore --to-time=2027-02-30T10:00Z --repository=" + directory,
            "not an ISO 8601 time",
            "restore --repository=" + directory,
            "is not a backup repository")
        .forEach(
            (command, message) ->
                assertThat(
                        runCommand(source, (Object[]) command.split(" ", -1)).getCheckedOutput(1))
                    .contains(message));
  }

  /** The repository must not change once a release has written its format. */
  @Test
  void restoresARepositoryOfFormat1() throws Exception {
    createTables(2400);
    if (System.getProperty("golden.update") != null) {
      FileUtils.deleteDirectory(FORMAT_1_REPOSITORY.toFile());
      runCommand(source, "backup", "--repository", FORMAT_1_REPOSITORY).getCheckedOutput();
    }
    runCommand(target, "restore", "--repository", FORMAT_1_REPOSITORY).getCheckedOutput();
    assertEqualRows();
  }
}
