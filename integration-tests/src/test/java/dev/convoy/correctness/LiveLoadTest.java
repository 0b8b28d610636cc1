package dev.convoy.correctness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the benchmark's live load, which checks answers at their snapshots and the final checksums.
 */
@Timeout(600)
final class LiveLoadTest {
  private static final int NODE_COUNT = 3;
  private static final String RUN =
      "run --warm-up 0 --rate 600 --portal-rate 20 --connections 6 --portal-connections 6 --change-connections 9 --sample 4 --timeout 120";

  @TempDir Path resultsDirectory;
  private TestCluster cluster;

  @BeforeEach
  void loadData() {
    cluster = new TestCluster(NODE_COUNT, 4);
    runBenchmark("load --indexes").getCheckedOutput();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void checksEveryFormAndDetectsAnUnloggedChange() throws SQLException {
    for (String form : List.of("values", "merge", "batch", "transactions")) {
      assertThat(
              runBenchmark(RUN + " --duration 3 --change-rate 1000 --change-form " + form)
                  .getCheckedOutput()
                  .strip())
          .contains("shipments_by_lane: ", "recent_shipments_by_customer: ")
          .endsWith("(" + form + ", checked)");
    }
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute(
          "UPDATE shipments SET promised_at = promised_at + interval '1 second' WHERE shipment_id = (SELECT min(shipment_id) FROM shipments)");
    }
    CommandResult result = runBenchmark("verify --sample 1");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.output()).contains("WRONG: the checksum of table shipments");
  }

  @Test
  void checksSaturatingWritersThatOverlap() {
    assertThat(
            runBenchmark(
                    RUN
                        + " --duration 4 --saturate changes --change-rows 200 --frequent-key-share 0.2 --series 2")
                .getCheckedOutput()
                .strip())
        .containsPattern("completed: [1-9]\\d* changed rows")
        .contains("lag p99 ms")
        .endsWith("saturated (checked)");
  }

  @Test
  void repeatsTheTransactionsOfAKilledNode() throws Exception {
    CompletableFuture<CommandResult> run =
        CompletableFuture.supplyAsync(
            () -> runBenchmark(RUN + " --duration 8 --change-rate 2000 --change-form values"));
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      while (!run.isDone()
          && client
              .queryRows("SELECT 1 FROM shipments WHERE ship_date > '2026-12-31' LIMIT 1")
              .isEmpty()) {
        Thread.sleep(100);
      }
    }
    cluster.getProcess(NODE_COUNT).destroyForcibly();
    assertThat(run.get().output().strip())
        .contains("their indexes: 0 wrong")
        .endsWith("(values, checked)");
  }

  private CommandResult runBenchmark(String command) {
    String hosts =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(nodeId -> "127.0.0.1:" + cluster.getSqlPort(nodeId))
            .collect(joining(","));
    String arguments =
        "bench freight "
            + command
            + " --days 40 --shipments-per-day 500 --hosts "
            + hosts
            + " --results";
    return TestCluster.runConvoy(
        Stream.concat(Stream.of(arguments.split(" ", -1)), Stream.of(resultsDirectory.toString()))
            .toArray(String[]::new));
  }
}
