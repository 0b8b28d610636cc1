package dev.convoy.server.activity;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the temporary tables whose sessions have ended: those of this node, also from before a
 * restart, and those of nodes that have left the cluster.
 */
public final class TemporaryTableCleaner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryTableCleaner.class);
  // Only the tables of removed nodes wait for the period, which is random so that nodes do not ask
  // together.
  private static final Duration MAX_PERIOD = Duration.ofHours(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final int nodeId;
  private final Cluster cluster;
  private final SessionRegistry sessions;
  private final Semaphore requests = new Semaphore(0);
  private volatile boolean isClosed;

  public TemporaryTableCleaner(int nodeId, Cluster cluster, SessionRegistry sessions) {
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.sessions = sessions;
    Thread.ofVirtual().name("temporary-table-cleaner").start(this::runCleanups);
  }

  /** Starts a cleanup without waiting for the period to end. */
  public void requestCleanup() {
    requests.release();
  }

  @Override
  public void close() {
    isClosed = true;
    requests.release();
  }

  private void runCleanups() {
    try {
      while (!isClosed) {
        requests.drainPermits();
        Duration period =
            Duration.ofSeconds(ThreadLocalRandom.current().nextLong(MAX_PERIOD.toSeconds()));
        Duration delay =
            cluster.getState() == NodeState.UP && tryDropOrphans() ? period : RETRY_DELAY;
        var _ = requests.tryAcquire(delay.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryDropOrphans() {
    try (Transaction transaction = cluster.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      listOrphans(snapshot.getCatalog())
          .forEach(table -> transaction.dropTableById(table.tableId()));
      var _ = transaction.commit();
      return true;
    } catch (SqlException failure) {
      LOGGER.debug("Could not drop the temporary tables of ended sessions", failure);
      return false;
    }
  }

  /**
   * Lists sessions and nodes after {@code catalog} was read, so that the lists have the creator of
   * each table.
   */
  private List<TableDescriptor> listOrphans(Catalog catalog) {
    List<TableDescriptor> tables =
        catalog.getTables().stream()
            .filter(table -> TemporarySchema.isTemporary(table.schema()))
            .toList();
    if (tables.isEmpty()) {
      return tables;
    }
    Set<String> openSchemas = sessions.listTemporarySchemas();
    Set<Integer> otherNodeIds =
        cluster.getStatus().nodes().stream()
            .map(status -> status.node().nodeId())
            .filter(id -> id != nodeId)
            .collect(Collectors.toSet());
    return tables.stream()
        .filter(
            table ->
                !openSchemas.contains(table.schema())
                    && !otherNodeIds.contains(TemporarySchema.getNodeId(table.schema())))
        .toList();
  }
}
