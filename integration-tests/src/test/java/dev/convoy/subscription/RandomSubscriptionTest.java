package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.subscription.RandomMigrationSource.Step;
import dev.convoy.subscription.SnapshotRecorder.Observation;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random DDL and writes run on a source during copies, backlogs and streaming. Each snapshot must
 * have the source's state at its applied LSN. A seed determines the statements, but not their
 * timing.
 */
final class RandomSubscriptionTest {
  private static final int ROUND_COUNT = 9;
  private static TestCluster cluster;

  private enum Phase {
    COPY,
    BACKLOG,
    STREAM
  }

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Arguments> listSeeds() {
    long firstSeed = Long.getLong("random.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("random.sourceCount", 2))
        .mapToObj(seed -> Arguments.of(seed, seed % 2 == 0 ? 18 : 15));
  }

  @ParameterizedTest(name = "seed {0} on PostgreSQL {1}")
  @MethodSource("listSeeds")
  void showsStateOfSourceAtAppliedLsn(long seed, int version) throws Exception {
    String name = "feed" + seed;
    Random random = new Random(seed);
    try (ReferenceServer server = SourceServer.start(version);
        SqlClient source = new SqlClient(server.connect());
        SqlClient convoy = new SqlClient(cluster.connect(1))) {
      // The statistics would reveal some changes to the subscriber, but only after a delay.
      source.execute("SET track_counts = off; SET deadlock_timeout = '100ms'");
      RandomMigrationSource history = new RandomMigrationSource(source, name, random);
      convoy.execute(SourceServer.formatCreate(name, server) + " WITH (enabled = false)");
      try (SnapshotRecorder recorder = new SnapshotRecorder(cluster, name, new Random(seed))) {
        convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
        for (int round = 0; round < ROUND_COUNT; round++) {
          Phase phase = List.of(Phase.values()).get(round % Phase.values().length);
          runRound(phase, history, convoy, name, random);
          waitForLastStep(source, convoy, name);
        }
        checkObservations(seed, recorder.stopRecording(), history.getSteps());
      } finally {
        convoy.execute("DROP SUBSCRIPTION " + name);
      }
    }
  }

  private static void runRound(
      Phase phase, RandomMigrationSource history, SqlClient convoy, String name, Random random)
      throws SQLException, InterruptedException {
    String alterSql = "ALTER SUBSCRIPTION " + name;
    history.selectChanges();
    switch (phase) {
      case COPY -> {
        convoy.execute(alterSql + " REFRESH PUBLICATION WITH (copy_all = true)");
        SourceServer.waitForLockRequest(convoy);
      }
      case BACKLOG -> {
        convoy.execute(alterSql + " DISABLE");
        for (int count = 2 + random.nextInt(10); count > 0; count--) {
          history.commitStep();
        }
        convoy.execute(alterSql + " ENABLE");
      }
      case STREAM -> {}
    }
    for (int count = 2 + random.nextInt(10); count > 0; count--) {
      history.commitStep();
      Thread.sleep(random.nextBoolean() ? 0 : random.nextInt(250));
    }
  }

  /**
   * PostgreSQL's decoder can fail on DDL after a rolled-back ALTER TABLE (decoder-2). The
   * subscription must then fail with that error, and continue after the documented remedy.
   */
  private static void waitForLastStep(SqlClient source, SqlClient convoy, String name)
      throws SQLException {
    String query = "TABLE " + name + ".step";
    source.execute("SELECT pg_logical_emit_message(true, 'convoy', '')");
    try {
      SourceServer.assertSameRows(source, convoy, name, query);
    } catch (AssertionError failure) {
      if (convoy
          .queryRows(
              "SELECT 1 FROM convoy.subscriptions WHERE state = 'failed' AND last_error LIKE '%unexpected duplicate for tablespace%'")
          .isEmpty()) {
        throw failure;
      }
      convoy.execute("ALTER SUBSCRIPTION " + name + " REFRESH PUBLICATION WITH (copy_all = true)");
      SourceServer.assertSameRows(source, convoy, name, query);
    }
  }

  private static void checkObservations(
      long seed, Set<Observation> observations, List<Step> steps) {
    int previousNumber = 0;
    for (Observation observation : observations) {
      int number =
          Integer.parseInt(observation.state().substring(0, observation.state().indexOf('|')));
      String context =
          "seed %d, transaction %d after %d, applied LSN %d:%n%s"
              .formatted(
                  seed,
                  number,
                  previousNumber,
                  observation.appliedLsn(),
                  String.join(
                      "\n",
                      steps.stream()
                          .map(Step::sql)
                          .limit(number + 4)
                          .skip(previousNumber)
                          .toList()));
      assertThat(number).as("%s", context).isGreaterThanOrEqualTo(previousNumber);
      assertThat(observation.state()).as("%s", context).isEqualTo(steps.get(number).state());
      if (observation.appliedLsn() != 0) {
        assertThat(observation.appliedLsn())
            .as("%s", context)
            .isGreaterThan(steps.get(number).minLsn())
            .isLessThan(
                number + 1 < steps.size() ? steps.get(number + 1).maxLsn() : Long.MAX_VALUE);
      }
      previousNumber = number;
    }
    assertThat(previousNumber).as("the last recorded transaction").isEqualTo(steps.size() - 1);
  }
}
