package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SnapshotSchedulerTest {
  private static final long MAX_LOG_BYTES = 1600;

  /** With a terabyte of stored files, the idle interval lasts for weeks. */
  private static SnapshotScheduler createScheduler(boolean isShortOfSpace, long deletedBytes) {
    Map<String, Object> results =
        Map.of(
            "isShortOfSpace",
            isShortOfSpace,
            "getDeletedBytes",
            deletedBytes,
            "getStoredBytes",
            1L << 40);
    return new SnapshotScheduler(
        null,
        null,
        Reflection.newProxy(ReplicatedState.class, (_, method, _) -> results.get(method.getName())),
        Runnable::run);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, true", "true, 0, false", "false, 1, false"})
  void releasesEveryDeletedFileOnANearlyFullDisk(
      boolean isShortOfSpace, long deletedBytes, boolean isDue) {
    assertThat(createScheduler(isShortOfSpace, deletedBytes).hasGarbage()).isEqualTo(isDue);
  }

  @ParameterizedTest
  @CsvSource({"true, 101, true", "true, 100, false", "false, 101, false", "false, 1601, true"})
  void keepsASixteenthOfTheLogOnANearlyFullDisk(
      boolean isShortOfSpace, long logBytes, boolean isDue) {
    assertThat(createScheduler(isShortOfSpace, 0).isLogTooLong(logBytes, MAX_LOG_BYTES))
        .isEqualTo(isDue);
  }
}
