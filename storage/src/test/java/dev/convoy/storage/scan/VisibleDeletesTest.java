package dev.convoy.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.WriteStamp;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VisibleDeletesTest {
  private static final long SNAPSHOT_VERSION = 5;

  /** The reader's own delete is decided while the reader tests it for the n-th time. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void hidesADecidedDeleteFromOtherReaders(int decidingTestNumber, boolean isCommit) {
    WriteStamp stamp = new WriteStamp(new TransactionId(1, 1), 0, WriteStamp.PENDING);
    DeleteMarks marks = DeleteMarks.of(List.of(new DeleteMarks.Mark(3, stamp)), List.of());
    VisibleDeletes deletes = new VisibleDeletes(10);
    DeleteFilter ownFilter = new DeleteFilter(Outcome.ABORTED, SNAPSHOT_VERSION, _ -> true);
    assertThat(deletes.derivePositions(marks, ownFilter).getSize()).isEqualTo(1);

    AtomicInteger testCount = new AtomicInteger();
    var _ =
        deletes.derivePositions(
            marks,
            new DeleteFilter(
                Outcome.ABORTED,
                SNAPSHOT_VERSION,
                _ -> {
                  if (testCount.incrementAndGet() == decidingTestNumber) {
                    stamp.decide(isCommit ? SNAPSHOT_VERSION + 1 : Outcome.ABORTED);
                  }
                  return true;
                }));

    assertThat(
            deletes.derivePositions(marks, DeleteFilter.selectThrough(SNAPSHOT_VERSION)).getSize())
        .isZero();
  }
}
