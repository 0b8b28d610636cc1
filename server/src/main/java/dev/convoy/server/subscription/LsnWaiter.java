package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;

/**
 * Runs WAIT FOR SUBSCRIPTION. An LSN does not name its log, and a restored source uses the applied
 * LSNs again. So the position counts only if it was read after the source has been seen, during the
 * wait, to have the applied log.
 */
record LsnWaiter(SubscriptionMonitor monitor, SubscriberSession session) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Any role can wait, so a node opens one connection at a time for disabled subscriptions. */
  private static final Semaphore CONNECTION_PERMITS = new Semaphore(1);

  void waitForLsn(String name, long lsn) {
    try {
      Subscription checked = null;
      while (true) {
        CatalogContents contents = session.readCatalog();
        Subscription subscription = SubscriptionStatements.getSubscription(contents, name);
        SubscriptionPosition position = subscription.getPosition(contents);
        if (subscription.failure() == null
            && position.lsn() >= lsn
            && lsn >= 0
            && !subscription.needsCopy(contents)) {
          if (subscription.equals(checked)) {
            return;
          }
          if (hasAppliedLog(subscription, position)) {
            checked = subscription;
            continue;
          }
        }
        if (!subscription.isRunnable()) {
          throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "subscription \"%s\" is %s; see convoy.subscriptions"
                  .formatted(name, SubscriptionMonitor.getState(subscription, contents)));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException interruption) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the wait was cancelled", interruption);
    } catch (ExecutionException failure) {
      throw SqlException.from(failure);
    }
  }

  private boolean hasAppliedLog(Subscription subscription, SubscriptionPosition position)
      throws InterruptedException, ExecutionException {
    if (!subscription.isRunnable()) {
      return hasSameServer(subscription.source(), position);
    }
    return monitor.requestSourceCheck(subscription, position).get();
  }

  /** A failure's message could show the source's address to any role. */
  private static boolean hasSameServer(Subscription.Source source, SubscriptionPosition position)
      throws InterruptedException {
    CONNECTION_PERMITS.acquire();
    try (SourceConnection connection = SourceConnection.open(source, false)) {
      return connection.readDatabaseId().equals(source.databaseId())
          && SourceHistoryCheck.isSameServer(new ReplicationSlot(connection, source), position);
    } catch (SqlException _) {
      return false;
    } finally {
      CONNECTION_PERMITS.release();
    }
  }
}
