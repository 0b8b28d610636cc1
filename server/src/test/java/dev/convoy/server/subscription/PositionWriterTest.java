package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.session.InternalSession;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.warmup.ScratchCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PositionWriterTest {
  private static final Subscription SUBSCRIPTION =
      new Subscription(
          "s", new Subscription.Source("", "", List.of(), "s", List.of()), 1, true, null);

  @Test
  void rejectsRowsOfFencedSubscriber(@TempDir Path directory) throws Exception {
    try (ScratchCluster cluster =
        new ScratchCluster(
            directory.resolve("nodes"),
            null,
            new NodeResources(2, 256 << 20, directory.resolve("spill"), 1 << 20))) {
      NodeServices node = cluster.startNodes();
      try (SubscriberSession first = new InternalSession(node, Role.ADMINISTRATOR, "s");
          SubscriberSession second = new InternalSession(node, Role.ADMINISTRATOR, "s")) {
        first.executeSql("CREATE TABLE t (id int)");
        first.changeCatalog(
            transaction -> {
              transaction.putEntry(CatalogMap.SUBSCRIPTIONS, "s", SUBSCRIPTION);
              transaction.putEntry(
                  CatalogMap.SUBSCRIPTION_POSITIONS, "s", SubscriptionPosition.INITIAL);
            });
        first.commit();
        PositionWriter fenced =
            new PositionWriter(first, SUBSCRIPTION, SubscriptionPosition.INITIAL);
        fenced.claimSubscription(1);
        first.executeSql("INSERT INTO t VALUES (1)");
        PositionWriter current = new PositionWriter(second, SUBSCRIPTION, fenced.getPosition());
        current.claimSubscription(1);
        assertThatThrownBy(
                () -> fenced.commitLsn(10, SubscriptionPosition.INITIAL.lastCommit(), null))
            .hasMessageContaining("concurrent change");
        first.rollBack();
        second.executeSql("INSERT INTO t VALUES (2)");
        current.commitLsn(10, SubscriptionPosition.INITIAL.lastCommit(), null);

        second.executeSql("INSERT INTO t VALUES (4)");
        first.changeCatalog(
            transaction ->
                transaction.putEntry(
                    CatalogMap.SUBSCRIPTIONS, "s", SUBSCRIPTION.withFailure("stopped")));
        first.commit();
        assertThatThrownBy(
                () -> current.commitLsn(20, SubscriptionPosition.INITIAL.lastCommit(), null))
            .hasMessageContaining("concurrent change");
        assertThat(first.executeSql("SELECT sum(id) FROM t").getRow(0)).containsExactly(2L);
        assertThat(SUBSCRIPTION.getPosition(first.readCatalog()).lsn()).isEqualTo(10);
      }
    }
  }
}
