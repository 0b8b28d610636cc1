package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Every kind of write and schema change, with every ending, leaves a node as it found it. */
class ReleasedResourcesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int ROUND_COUNT = 3;
  // Bounded caches and the query log fill up.
  private static final long MAX_HEAP_GROWTH_BYTES = 12 << 20;

  private static final List<String> METRIC_NAMES =
      List.of(
          "convoy_reserved_memory_bytes",
          "convoy_open_write_transactions",
          "convoy_open_snapshots",
          "convoy_pending_transactions",
          "convoy_spill_file_bytes");
  private static final List<String> CLASS_NAMES =
      List.of(
          "dev.convoy.storage.table.StoredTable",
          "dev.convoy.storage.ShardCommand$PayloadChunk",
          "dev.convoy.cluster.gateway.Participants",
          "dev.convoy.cluster.gateway.ReservedKeys");

  private static final String COPY = "COPY loads (id) FROM STDIN";
  private static final String LARGE_ROWS =
      "SELECT id, repeat(md5(id::text), 30) FROM generate_series(2001, 5000) id";
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO loads VALUES (2001, 'small') RETURNING *",
          "INSERT INTO loads " + LARGE_ROWS,
          "INSERT INTO loads VALUES (1, 'upsert') ON CONFLICT (id) DO UPDATE SET note = excluded.note",
          COPY,
          "UPDATE loads SET note = note || '!' RETURNING id",
          "DELETE FROM loads WHERE id % 2 = 0",
          "TRUNCATE loads; INSERT INTO loads VALUES (1, 'reloaded')",
          "ALTER TABLE loads ADD COLUMN weight int DEFAULT 5; UPDATE loads SET weight = 6 WHERE id < 20",
          "ALTER TABLE loads ADD COLUMN chance float8 DEFAULT random()",
          "CREATE TABLE scratch AS SELECT * FROM loads; CREATE INDEX ON scratch (note); INSERT INTO scratch TABLE loads",
          "CREATE TEMPORARY TABLE scratch ON COMMIT DROP AS SELECT * FROM loads",
          "DROP TABLE loads");

  private enum Ending {
    COMMIT,
    ROLLBACK,
    SAVEPOINT,
    ERROR,
    TIMEOUT,
    DISCONNECTION
  }

  /** The counts are by metric or class name. */
  private record Usage(Map<String, Long> counts, long heapBytes) {}

  @Test
  void returnsToBaseline() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 2);
        SqlClient owner = new SqlClient(cluster.connect(1))) {
      owner.execute("CREATE TABLE locks (id int PRIMARY KEY)");
      runRound(cluster, owner);
      long initialHeapBytes = waitUntilReleased(cluster).heapBytes();
      for (int round = 1; round < ROUND_COUNT; round++) {
        runRound(cluster, owner);
      }
      assertThat(waitUntilReleased(cluster).heapBytes())
          .isLessThan(initialHeapBytes + MAX_HEAP_GROWTH_BYTES);
    }
  }

  private static void runRound(TestCluster cluster, SqlClient owner) throws Exception {
    try (SqlClient lockHolder = new SqlClient(cluster.connect(1))) {
      lockHolder.execute("BEGIN; INSERT INTO locks VALUES (1)");
      for (String write : WRITES) {
        owner.execute(
            "CREATE TABLE loads (id int PRIMARY KEY, note text); CREATE INDEX ON loads (note);"
                + " INSERT INTO loads SELECT id, 'note' || id % 50 FROM generate_series(1, 2000) id");
        for (Ending ending : List.of(Ending.values()).reversed()) {
          runTransaction(cluster, write, ending);
        }
        owner.execute("DROP TABLE IF EXISTS loads, scratch");
      }
    }
  }

  private static void runTransaction(TestCluster cluster, String write, Ending ending)
      throws Exception {
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("BEGIN; SAVEPOINT before_write");
      if (write.equals(COPY)) {
        client
            .connection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(COPY, new StringReader("2001\n2002\n"));
      } else {
        client.execute(write);
      }
      switch (ending) {
        case COMMIT, ROLLBACK -> client.execute(ending.name());
        case SAVEPOINT -> client.execute("ROLLBACK TO before_write; COMMIT");
        case ERROR -> {
          assertThatThrownBy(
                  () ->
                      client.execute(
                          "INSERT INTO loads (id, note) "
                              + LARGE_ROWS
                              + " UNION ALL SELECT 2001, ''"))
              .isInstanceOf(SQLException.class);
          client.execute("ROLLBACK");
        }
        case TIMEOUT -> {
          client.execute("SET statement_timeout = 50");
          client.assertFails("57014", "INSERT INTO locks VALUES (1) RETURNING id");
        }
        case DISCONNECTION -> client.connection().abort(Runnable::run);
      }
    }
  }

  /** Waits until all counts are 0. Periodic tasks open snapshots even on an idle node. */
  private static Usage waitUntilReleased(TestCluster cluster) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    Usage usage = measureUsage(cluster);
    while (usage.counts().values().stream().anyMatch(count -> count != 0)
        && Instant.now().isBefore(deadline)) {
      Thread.sleep(500);
      usage = measureUsage(cluster);
    }
    assertThat(usage.counts().values()).as("%s", usage.counts()).containsOnly(0L);
    return usage;
  }

  private static Usage measureUsage(TestCluster cluster) throws IOException {
    Map<String, Long> counts = new TreeMap<>();
    try (InputStream page =
        URI.create("http://127.0.0.1:" + cluster.getHttpPort(1) + "/metrics")
            .toURL()
            .openStream()) {
      String metrics = new String(page.readAllBytes(), StandardCharsets.UTF_8);
      METRIC_NAMES.forEach(name -> counts.put(name, findNumber(metrics, name + " (\\d+)")));
    }
    String histogram =
        CommandResult.run(
                Map.of(),
                List.of(
                    Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                    Long.toString(cluster.getProcess(1).pid()),
                    "GC.class_histogram"))
            .getCheckedOutput();
    for (String name : CLASS_NAMES) {
      counts.put(name, findNumber(histogram, " *\\d+: +(\\d+) +\\d+ +" + Pattern.quote(name)));
    }
    long heapBytes = findNumber(histogram, "Total +\\d+ +(\\d+)");
    assertThat(heapBytes).as(histogram).isPositive();
    return new Usage(counts, heapBytes);
  }

  /** Returns the group of the line that matches {@code regex}, or 0 without such a line. */
  private static long findNumber(String text, String regex) {
    Matcher line = Pattern.compile("^" + regex + "$", Pattern.MULTILINE).matcher(text);
    return line.find() ? Long.parseLong(line.group(1)) : 0;
  }
}
