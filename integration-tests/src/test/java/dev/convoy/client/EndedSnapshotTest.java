package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.server.Node;
import dev.convoy.server.NodeConfiguration;
import dev.convoy.server.NodePorts;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.testsupport.PortRange;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node runs in this process, so that the test can report a nearly full disk to it. */
class EndedSnapshotTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int ROW_COUNT = 1_000_000;
  // Its reserve is 1 MiB.
  private static final long DISK_BYTES = 8 << 20;
  private static final String HOLDER_QUERY =
      "SELECT concat_ws(' ', holder, pid) FROM convoy.horizon";

  @Test
  void endsOldestSnapshotsAndFreesTheirDiskSpace(@TempDir Path directory) throws Exception {
    try (PortRange range = PortRange.reserve();
        Node node = startNode(directory, new NodePorts(range.getPort(0)))) {
      Cluster cluster = (Cluster) Extractors.byName("services.cluster").apply(node);
      waitUntil("the node is up", () -> cluster.getState() == NodeState.UP);
      String url = "jdbc:postgresql://127.0.0.1:" + range.getPort(0) + "/convoy?user=convoy";
      try (Connection writer = DriverManager.getConnection(url);
          Connection report = DriverManager.getConnection(url);
          Connection cursor = DriverManager.getConnection(url);
          Connection later = DriverManager.getConnection(url)) {
        execute(
            writer,
            "CREATE TABLE scans AS SELECT g AS id, md5(g::text) AS code FROM generate_series(1, "
                + ROW_COUNT
                + ") g");
        execute(writer, "CREATE TABLE notes (id integer PRIMARY KEY)");
        execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        String reportPid = queryText(report, "SELECT pg_backend_pid()");
        execute(report, "INSERT INTO notes VALUES (1)");
        // Among the holders of one version, the ages that heartbeats report would decide.
        execute(writer, "CREATE TABLE later_version (id integer)");
        execute(cursor, "BEGIN");
        execute(cursor, "DECLARE all_scans CURSOR FOR SELECT * FROM scans");
        execute(cursor, "FETCH 10 FROM all_scans");
        cluster.getRetainedSnapshots().retainSnapshot(7);
        execute(writer, "DELETE FROM scans WHERE id > 10");
        execute(later, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(queryText(later, "SELECT count(*) FROM scans")).isEqualTo("10");

        // Age alone ends no snapshot.
        waitUntil(
            "the horizon is old",
            () -> cluster.getMetrics().get("convoy_horizon_age_seconds") > 12);
        assertThat(queryText(writer, HOLDER_QUERY)).isEqualTo("session " + reportPid);
        assertThat(queryText(report, "SELECT count(*) FROM scans"))
            .isEqualTo(String.valueOf(ROW_COUNT));
        long storedBytes = cluster.getMetrics().get("convoy_stored_bytes");

        reportFreeSpace(cluster, DISK_BYTES / 2);
        waitUntil(
            "the deleted rows are gone",
            () -> cluster.getMetrics().get("convoy_stored_bytes") < storedBytes / 10);

        assertTooOld(() -> execute(report, "COMMIT"));
        assertTooOld(() -> execute(cursor, "FETCH ALL FROM all_scans"));
        execute(cursor, "ROLLBACK");
        assertThatThrownBy(() -> cluster.getRetainedSnapshots().acquireSnapshot(7, 0))
            .hasMessageContaining("is not retained");
        assertThat(cluster.getMetrics()).containsEntry("convoy_ended_snapshots_total", 2L);
        for (Connection session : List.of(later, report, cursor)) {
          assertThat(
                  queryText(
                      session, "SELECT (SELECT count(*) FROM scans) || ' ' || count(*) FROM notes"))
              .isEqualTo("10 0");
        }
      }
    }
  }

  private static Node startNode(Path directory, NodePorts ports) throws Exception {
    NodeDescriptor descriptor =
        new NodeDescriptor(
            1, "127.0.0.1", ports.getClusterPort(), List.of(NodeRole.DATA, NodeRole.METADATA));
    return new Node(
        new NodeConfiguration(
            new ClusterConfig(descriptor, directory, List.of(descriptor), 2, 1),
            "test",
            InetAddress.getLoopbackAddress(),
            ports,
            null,
            10,
            0));
  }

  private static void reportFreeSpace(Cluster cluster, long byteCount)
      throws ReflectiveOperationException {
    Object diskSpace = Extractors.byName("shardService.diskSpace").apply(cluster);
    replaceSupplier(diskSpace, "totalBytes", () -> DISK_BYTES);
    replaceSupplier(diskSpace, "usableBytes", () -> byteCount);
  }

  private static void replaceSupplier(Object diskSpace, String name, LongSupplier supplier)
      throws ReflectiveOperationException {
    Field field = DiskSpace.class.getDeclaredField(name);
    field.setAccessible(true);
    field.set(diskSpace, supplier);
  }

  private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as(description).isPositive();
      Thread.sleep(100);
    }
  }

  private static void assertTooOld(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("72000"));
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}
