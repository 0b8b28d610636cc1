package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.subscription.SourceServer;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Below cluster version 5, a table has no stored versions, and a position no server. */
final class EarlierReleaseSubscriptionTest {
  @Test
  void refusesParentOfInheritance() throws Exception {
    try (ReferenceServer server = SourceServer.start(15);
        SourceConnection connection = SourceConnection.open(createSource(server, ""), false)) {
      connection.executeSql(
          """
          CREATE TABLE public.parent (id int); CREATE TABLE public.child () INHERITS (public.parent);
          CREATE PUBLICATION feed FOR TABLE ONLY public.parent
          """);
      Map<Long, PublishedTable> tables =
          new SourceCatalog(connection, List.of("feed")).readCurrentTables();
      assertThat(tables).hasSize(1);
      PublishedTable parent = tables.values().iterator().next();
      assertThatThrownBy(
              () ->
                  SchemaTracker.getPublishedTable(tables, parent.withStorage(parent.heaps(), null)))
          .hasMessageContaining("INHERITS");
    }
  }

  /** The slot starts between the last commit and the applied LSN, so no replay can compare that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesUnlessServerHasWrittenLastCommit(boolean isPromoted, @TempDir Path directory)
      throws Exception {
    try (ReferenceServer server = SourceServer.start(15)) {
      SubscriptionPosition.Commit commit = readCommit(server);
      checkNewSlot(server, commit);
      SourceServer.restartAfterScript(
          server, isPromoted ? "touch \"$1/standby.signal\"" : "true", directory);
      if (isPromoted) {
        // A standby has usually started before the commit that it lacks.
        commit =
            new SubscriptionPosition.Commit(commit.lsn(), readTimeMillis(server), List.of("feed"));
        queryValue(server, "SELECT pg_promote()");
      }
      SubscriptionPosition.Commit lastCommit = commit;
      assertThatThrownBy(() -> checkNewSlot(server, lastCommit))
          .isInstanceOf(CopyRequiredException.class);
    }
  }

  private static SubscriptionPosition.Commit readCommit(ReferenceServer server)
      throws SQLException {
    return new SubscriptionPosition.Commit(
        SourceConnection.parseLsn(queryValue(server, "SELECT pg_current_wal_lsn()")) - 1,
        readTimeMillis(server),
        List.of("feed"));
  }

  private static long readTimeMillis(ReferenceServer server) throws SQLException {
    return Long.parseLong(queryValue(server, "SELECT (extract(epoch FROM now()) * 1000)::int8"));
  }

  private static void checkNewSlot(ReferenceServer server, SubscriptionPosition.Commit lastCommit)
      throws InterruptedException {
    try (SourceConnection connection = SourceConnection.open(createSource(server, ""), false)) {
      ReplicationSlot slot =
          new ReplicationSlot(connection, createSource(server, connection.readDatabaseId()));
      slot.dropSlot();
      slot.createSlot(() -> {});
      connection.executeSql("DROP PUBLICATION IF EXISTS feed; CREATE PUBLICATION feed");
      new SourceHistoryCheck(
              slot,
              new SubscriptionPosition(1, 1, connection.readFlushedLsn(), lastCommit, null),
              _ -> {})
          .requireSameHistory(Set.of(1L));
    }
  }

  private static String queryValue(ReferenceServer server, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(server.connect())) {
      return client.queryValue(sql);
    }
  }

  private static Subscription.Source createSource(ReferenceServer server, String databaseId) {
    return new Subscription.Source(
        "host=127.0.0.1 user=convoy dbname=postgres port=" + server.getPort(),
        databaseId,
        List.of("feed"),
        "feed",
        List.of());
  }
}
