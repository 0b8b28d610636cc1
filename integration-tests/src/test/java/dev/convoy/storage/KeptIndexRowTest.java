package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Updates that change no column of an index. */
class KeptIndexRowTest extends IndexedEventsFixture {
  @Test
  void keepsTheRowsOfATransactionThatBeganDuringTheBuild() throws Exception {
    client.execute(createInsert(1, 400_000));
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Long> build =
          executor.submit(
              () ->
                  other.execute(
                      "CREATE INDEX events_by_kind ON indexed_events (kind, at) INCLUDE (id)"));
      while (!build.isDone()
          && client
              .queryRows("SELECT 1 FROM pg_indexes WHERE indexname = 'events_by_kind'")
              .isEmpty()) {
        Thread.sleep(1);
      }
      client.execute("BEGIN; INSERT INTO indexed_events (id) VALUES (0)");
      build.get();
    }
    client.execute("UPDATE indexed_events SET amount = -1 WHERE id = 3");
    client.execute("COMMIT");
    assertThat(client.queryValue("SELECT count(*) FROM convoy_index.events_by_kind"))
        .isEqualTo("400001");
    assertThat(client.execute("DELETE FROM indexed_events WHERE id = 3")).isOne();
  }
}
