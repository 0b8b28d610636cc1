package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HelloTest {
  private static final int MIN_VERSION = ClusterVersion.MIN_SUPPORTED.number();
  private static final int MAX_VERSION = ClusterVersion.LATEST.number();

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "0, 2", "2, 2"})
  void acceptsARangeWithACommonVersion(int lowerCount, int higherCount) {
    for (int commonVersion : new int[] {MIN_VERSION, MAX_VERSION}) {
      Frame.Hello hello = transmitHello(commonVersion - lowerCount, commonVersion + higherCount);
      assertThatCode(hello::requireCommonVersion).doesNotThrowAnyException();
    }
  }

  @Test
  void refusesARangeBelowTheSupportedVersions() {
    assertThatThrownBy(transmitHello(0, MIN_VERSION - 1)::requireCommonVersion)
        .hasMessage(
            "node 7 supports cluster versions up to %d, and this build needs at least %d",
            MIN_VERSION - 1, MIN_VERSION);
  }

  @Test
  void refusesARangeAboveTheSupportedVersions() {
    assertThatThrownBy(transmitHello(MAX_VERSION + 1, MAX_VERSION + 2)::requireCommonVersion)
        .hasMessage(
            "node 7 needs at least cluster version %d, and this build supports versions up to %d",
            MAX_VERSION + 1, MAX_VERSION);
  }

  private static Frame.Hello transmitHello(int minVersion, int maxVersion) {
    Frame.Hello hello =
        new Frame.Hello(maxVersion, "cluster", 7, minVersion, 1, TrafficClass.CONTROL, null);
    return RecordCodec.decode(RecordCodec.encode(hello), Frame.Hello.class);
  }
}
