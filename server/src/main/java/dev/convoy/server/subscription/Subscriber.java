package dev.convoy.server.subscription;

import com.google.common.collect.Maps;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one revision of a subscription on this node, until that changes, fails, or moves to another
 * node.
 */
final class Subscriber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Subscriber.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_DELAY_FACTOR = 10;

  /** The SQLSTATEs that a further attempt would raise again. */
  private static final Pattern PERMANENT_STATE = Pattern.compile("(0A|22|23|2B|42|54).*|55000");

  private final NodeServices node;
  private final SubscriberSession.Factory sessions;
  private final SubscriptionMonitor.ProgressRequest request;
  private final SubscriptionProgress progress = new SubscriptionProgress();
  private final Thread thread;

  Subscriber(
      NodeServices node,
      SubscriberSession.Factory sessions,
      SubscriptionMonitor.ProgressRequest request) {
    this.node = node;
    this.sessions = sessions;
    this.request = request;
    thread = Thread.ofVirtual().name("subscriber").start(this::runAttempts);
  }

  static boolean isPermanent(SqlException failure) {
    return PERMANENT_STATE.matcher(failure.getState().getCode()).matches();
  }

  boolean isRunning() {
    return thread.isAlive();
  }

  long getRevision() {
    return request.revision();
  }

  SubscriptionProgress getProgress() {
    return progress;
  }

  void stop() {
    thread.interrupt();
  }

  /** Returns the subscription if this subscriber may run it. */
  Optional<Subscription> findSubscription(CatalogContents contents) {
    return contents
        .find(CatalogMap.SUBSCRIPTIONS, request.name())
        .filter(
            subscription ->
                subscription.isRunnable() && subscription.revision() == request.revision())
        .filter(
            subscription ->
                subscription.getPosition(contents).nodeId() == node.nodeId()
                    || subscription.getPosition(contents).fencingToken()
                        == request.position().fencingToken());
  }

  private void runAttempts() {
    try {
      while (!Thread.interrupted()) {
        try (SubscriberSession session = sessions.openSession(Role.ADMINISTRATOR, request.name())) {
          CatalogContents contents = session.readCatalog();
          Subscription subscription = findSubscription(contents).orElse(null);
          if (subscription == null) {
            return;
          }
          runAttempt(
              session,
              subscription,
              new PositionWriter(session, subscription, subscription.getPosition(contents)));
        } catch (RuntimeException | VirtualMachineError cause) {
          SqlException failure = SqlException.from(cause);
          int failureCount = progress.recordFailure(failure.getMessage());
          if (Integer.bitCount(failureCount) == 1) {
            LOGGER.warn(
                "Subscription {} starts again after failure {}: {}",
                request.name(),
                failureCount,
                failure.getMessage(),
                failure.getState() == SqlState.INTERNAL_ERROR ? cause : null);
          }
          Thread.sleep(RETRY_DELAY.multipliedBy(Math.min(failureCount, MAX_DELAY_FACTOR)));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runAttempt(
      SubscriberSession session, Subscription subscription, PositionWriter positions)
      throws InterruptedException {
    positions.claimSubscription(node.nodeId());
    try (SourceConnection connection = SourceConnection.open(subscription.source(), false)) {
      new SubscriberAttempt(session, subscription, connection, positions, progress).run();
    } catch (CopyRequiredException change) {
      LOGGER.info(
          "Subscription {} copies rows again: {}", subscription.name(), change.getMessage());
      positions.commitOnly(
          transaction ->
              Maps.filterKeys(
                      subscription.listTables(transaction.readLatestSchema()),
                      change.getRelationIds()::contains)
                  .forEach(
                      (relationId, table) ->
                          transaction.putEntry(
                              CatalogMap.SUBSCRIBED_TABLES, relationId, table.requestCopy())));
    } catch (SqlException failure) {
      if (!isPermanent(failure)) {
        throw failure;
      }
      // These failures of this package have their own remedy.
      String message =
          failure.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                  && failure.getCause() == null
              ? failure.getMessage()
              : Subscription.describeGap(
                  failure.getMessage()
                      + "; remove the cause, and run ALTER SUBSCRIPTION ... ENABLE to retry");
      positions.commitOnly(
          transaction ->
              transaction.putEntry(
                  CatalogMap.SUBSCRIPTIONS,
                  subscription.name(),
                  subscription.withFailure(message)));
      LOGGER.error("Subscription {} has failed: {}", subscription.name(), message);
    }
  }
}
