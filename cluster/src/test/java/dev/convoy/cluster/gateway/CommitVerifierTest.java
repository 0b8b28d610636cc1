package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CommitVerifierTest {
  private static final Map<Long, TableChange> REPORTED = createChanges(1, 10, 4);

  @Test
  void acceptsCountsThatAreSpreadOverShards() {
    assertThatCode(
            () ->
                CommitVerifier.verifyRowCounts(
                    REPORTED, List.of(createChanges(1, 7, 0), Map.of(), createChanges(1, 3, 4))))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsMissingWrites() {
    assertRejects(List.of(createChanges(1, 7, 4)));
    assertRejects(List.of(createChanges(1, 10, 3)));
    assertRejects(List.of());
  }

  @Test
  void rejectsWritesThatNoStatementReported() {
    assertRejects(List.of(REPORTED, createChanges(1, 1, 0)));
    assertRejects(List.of(REPORTED, createChanges(2, 1, 0)));
  }

  private static void assertRejects(List<Map<Long, TableChange>> acceptedByShard) {
    assertThatThrownBy(() -> CommitVerifier.verifyRowCounts(REPORTED, acceptedByShard))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.INTERNAL_ERROR));
  }

  private static Map<Long, TableChange> createChanges(
      long tableId, int insertCount, int deleteCount) {
    return Map.of(tableId, new TableChange(tableId, insertCount, deleteCount));
  }
}
