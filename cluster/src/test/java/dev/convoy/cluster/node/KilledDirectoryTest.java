package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.TableDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays the logs of released builds. The fixture {@code killed-NAME-COMMIT.zip} is the directory
 * of one node of that commit with two shards, killed after psql had run {@code killed-NAME.sql}. If
 * this test fails, a change has altered the result of a logged entry; do not replace a fixture.
 */
final class KilledDirectoryTest {
  @TempDir Path directory;

  /** Runs {@code check} after the replay, and again after a write and a restart. */
  private void checkFixture(String name, Consumer<TestCluster> check) throws IOException {
    StoredFormatTest.extractFixture("killed-" + name, directory);
    try (TestCluster cluster = new TestCluster(directory, 1, 2, 1)) {
      check.accept(cluster);
      Accounts.create(cluster, "accounts").commitInsert(1, 0, 20);
      cluster.stop(1);
      cluster.start(1);
      cluster.waitUntilUp();
      check.accept(cluster);
    }
  }

  private static List<List<Object>> readTable(TestCluster cluster, String name) {
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      TableDescriptor table = snapshot.getCatalog().findTable("public", name).orElseThrow();
      return cluster.scanTable(
          snapshot, table, IntStream.range(0, table.columns().size()).boxed().toList());
    }
  }

  private static List<Object> createLedgerRow(long id) {
    return id >= 8100
        ? List.of(id, id, "y".repeat(600) + id + "y")
        : List.of(id, id % 10 == 1 ? -id : id, id < 8000 ? "bulk" : "small");
  }

  @ParameterizedTest
  @ValueSource(strings = {"319dbab", "1ab9eb4e"})
  void hasEveryAcknowledgedRow(String commit) throws IOException {
    Map<Object, List<Object>> expected =
        LongStream.range(0, 13_100)
            .filter(id -> id >= 8100 || id % 10 != 2)
            .mapToObj(KilledDirectoryTest::createLedgerRow)
            .collect(Collectors.toMap(List::getFirst, row -> row));
    checkFixture(
        "writes-" + commit,
        cluster ->
            assertThat(readTable(cluster, "ledger"))
                .hasSize(expected.size())
                .allMatch(row -> row.equals(expected.get(row.getFirst())))
                .extracting(List::getFirst)
                .doesNotHaveDuplicates());
  }

  @ParameterizedTest
  @ValueSource(strings = {"319dbab", "1ab9eb4e"})
  void startsAfterDuplicateOfUnprintableKey(String commit) throws IOException {
    checkFixture(
        "duplicate-date-" + commit,
        cluster -> assertThat(readTable(cluster, "calendar")).hasSize(1));
  }

  @Test
  void startsAfterLongDefaultBesideOpenLoad() throws IOException {
    checkFixture(
        "long-default-1ab9eb4e",
        cluster ->
            assertThat(
                    readTable(cluster, "invoices").stream()
                        .collect(Collectors.groupingBy(List::getLast, Collectors.counting())))
                .isEqualTo(Map.of("0".repeat(4000), 100L, "net", 20L)));
  }
}
