package dev.convoy.server.subscription;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits a subscriber's transactions. Each fails with 40001 if another subscriber has started, or
 * the subscription has changed.
 */
final class PositionWriter {
  private final SubscriberSession session;
  private final Subscription subscription;
  private SubscriptionPosition position;

  PositionWriter(
      SubscriberSession session, Subscription subscription, SubscriptionPosition position) {
    this.session = session;
    this.subscription = subscription;
    this.position = position;
  }

  SubscriptionPosition getPosition() {
    return position;
  }

  /** Fences all earlier subscribers, and any earlier commit whose outcome is unknown. */
  void claimSubscription(int nodeId) {
    commitPosition(
        new SubscriptionPosition(
            nodeId,
            position.fencingToken() + 1,
            position.lsn(),
            position.lastCommit(),
            position.server()),
        _ -> {});
  }

  void commitLsn(
      long lsn,
      SubscriptionPosition.Commit lastCommit,
      SubscriptionPosition.@Nullable Server server) {
    commitPosition(
        new SubscriptionPosition(
            position.nodeId(), position.fencingToken(), lsn, lastCommit, server),
        _ -> {});
  }

  /** Discards the transaction's work, and commits {@code change} at the same position. */
  void commitOnly(Consumer<Transaction> change) {
    session.rollBack();
    commitPosition(position, change);
  }

  private void commitPosition(SubscriptionPosition next, Consumer<Transaction> change) {
    String name = subscription.name();
    session.changeCatalog(
        transaction -> {
          transaction.addPrecondition(
              new SchemaChange.Require(CatalogMap.SUBSCRIPTIONS.createEntry(name, subscription)));
          transaction.addPrecondition(
              new SchemaChange.Require(
                  CatalogMap.SUBSCRIPTION_POSITIONS.createEntry(name, position)));
          transaction.changeSchema(
              new SchemaChange.Put(CatalogMap.SUBSCRIPTION_POSITIONS.createEntry(name, next)));
          change.accept(transaction);
        });
    session.commit();
    position = next;
  }
}
