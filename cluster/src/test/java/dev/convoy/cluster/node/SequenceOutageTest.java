package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.convoy.cluster.Sequences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Calls of nextval while the metadata group has no leader. */
final class SequenceOutageTest {
  /** In series, their timeouts of 10 s would exceed that of the test. */
  private static final int CALLER_COUNT = 20;

  private static final RelationDescriptor.Sequence SEQUENCE =
      new RelationDescriptor.Sequence(
          1,
          "public",
          "tickets",
          new SequenceOptions(SqlType.BIGINT, 1, 1, 1000, 1, 1, false, 0, 1),
          null,
          IdentityKind.NONE);

  private static SqlState getAllocationFailure(Sequences sequences, Runnable cancellationCheck) {
    return catchThrowableOfType(
            SqlException.class,
            () -> sequences.allocateValue(SEQUENCE, 0, () -> {}, cancellationCheck))
        .getState();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsAllCallersTogetherAndObeysCancellation(@TempDir Path directory) {
    Runnable cancellation =
        () -> {
          throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
        };
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Sequences sequences = cluster.getNode(1).getSequences();
      cluster.stop(2);
      cluster.stop(3);
      assertThat(getAllocationFailure(sequences, cancellation)).isEqualTo(SqlState.QUERY_CANCELED);
      List<CompletableFuture<SqlState>> failures =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> getAllocationFailure(sequences, () -> {}),
                          Thread::startVirtualThread))
              .limit(CALLER_COUNT)
              .toList();
      assertThat(getAllocationFailure(sequences, cancellation)).isEqualTo(SqlState.QUERY_CANCELED);
      assertThat(failures)
          .extracting(CompletableFuture::join)
          .containsOnly(SqlState.CANNOT_CONNECT_NOW);
    }
  }
}
