package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.Subscription;
import dev.convoy.subscription.SourceServer;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SlotTerminationTest {
  /** A session holds a temporary slot for its lifetime, and any other while it drops it. */
  @Test
  void terminatesNoOrdinarySessionThatHoldsTheSlot() throws Exception {
    try (ReferenceServer server = SourceServer.start(15);
        SqlClient holder = new SqlClient(server.connect())) {
      holder.execute("SELECT pg_create_logical_replication_slot('held', 'pgoutput', true)");
      Subscription.Source source =
          new Subscription.Source(
              "host=127.0.0.1 user=convoy dbname=postgres port=" + server.getPort(),
              "",
              List.of(),
              "held",
              List.of());
      try (SourceConnection connection = SourceConnection.open(source, false)) {
        new ReplicationSlot(connection, source).terminateReader();
      }
      assertThat(holder.queryRows("SELECT slot_name FROM pg_replication_slots"))
          .containsExactly("held");
    }
  }
}
