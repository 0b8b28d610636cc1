package dev.convoy.subscription;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Renames an object of the source while COPY prints its name in the column notes.link. That column
 * is between two TOAST values, at each of which a lock on the TOAST index blocks COPY.
 */
record RevertedRenames(ReferenceServer server, TestCluster cluster) {
  /** Creates the disabled subscription feed. */
  void createSubscription(String linkSql) throws SQLException {
    try (SqlClient source = new SqlClient(server.connect());
        SqlClient convoy = new SqlClient(cluster.connect(1))) {
      source.execute(
          """
          CREATE TABLE notes AS SELECT long_text AS prefix, %s AS link, long_text AS suffix
          FROM (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n) texts (long_text);
          CREATE PUBLICATION feed FOR TABLE notes; CREATE USER reader REPLICATION; GRANT pg_read_all_data TO reader
          """
              .formatted(linkSql));
      convoy.execute(
          SourceServer.formatCreate("feed", server).replace("user=convoy", "user=reader")
              + " WITH (text_columns = 'link', enabled = false)");
    }
  }

  /** Enables the subscription. The object target has another name in its first reads of notes. */
  void renameDuringReads(String renameFormat, int readCount) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        SqlClient source = new SqlClient(server.connect());
        SqlClient prefixLock = new SqlClient(server.connect());
        SqlClient suffixLock = new SqlClient(server.connect());
        SqlClient convoy = new SqlClient(cluster.connect(1));
        SqlClient localLock = new SqlClient(cluster.connect(1))) {
      String lockSql =
          source.queryValue(
              "SELECT format('BEGIN; REINDEX INDEX %s_index', reltoastrelid::regclass) FROM pg_class WHERE relname = 'notes'");
      // The snapshot of the copy would wait for a REINDEX that starts before it.
      localLock.execute("BEGIN; LOCK TABLE notes");
      convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
      SourceServer.waitForLockRequest(convoy);
      prefixLock.execute(lockSql);
      localLock.execute("COMMIT");
      for (int readNumber = 1; readNumber <= readCount; readNumber++) {
        SourceServer.waitForLockRequest(source);
        source.execute(renameFormat.formatted("target", "renamed"));
        transferLock(prefixLock, executor.submit(() -> suffixLock.execute(lockSql)));
        SourceServer.waitForLockRequest(source);
        source.execute(renameFormat.formatted("renamed", "target"));
        if (readNumber < readCount) {
          transferLock(suffixLock, executor.submit(() -> prefixLock.execute(lockSql)));
        }
      }
    }
  }

  /** COPY precedes {@code request} in the queue of the lock, and so reads exactly one value. */
  private static void transferLock(SqlClient holder, Future<?> request) throws Exception {
    SourceServer.waitForRow(holder, "SELECT 1 FROM pg_locks WHERE NOT granted HAVING count(*) = 2");
    holder.execute("COMMIT");
    request.get();
  }
}
