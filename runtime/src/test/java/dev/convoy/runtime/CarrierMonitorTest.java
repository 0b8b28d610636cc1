package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
final class CarrierMonitorTest {
  private static final int BLOCKED_COUNT = 12;

  @ParameterizedTest
  @CsvSource({"true, false, ran", "false, false, starved", "true, true, starved"})
  void replacesOnlyBlockedCarriers(
      boolean isMonitored, boolean isComputing, String expected, @TempDir Path directory)
      throws Exception {
    String pipe = directory.resolve("pipe").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=2",
                "--add-opens=java.base/java.util.concurrent=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                CarrierMonitorTest.class.getName(),
                pipe,
                Boolean.toString(isMonitored),
                Boolean.toString(isComputing))
            .start();

    assertThat(process.inputReader().readLine()).isEqualTo(expected);
  }

  /** Opening a pipe without a writer blocks a carrier, as a read from a stalled disk does. */
  public static void main(String[] arguments) throws InterruptedException {
    boolean isMonitored = Boolean.parseBoolean(arguments[1]);
    boolean isComputing = Boolean.parseBoolean(arguments[2]);
    if (isMonitored) {
      CarrierMonitor.startThread();
    }
    for (int count = 0; count < BLOCKED_COUNT; count++) {
      Thread.startVirtualThread(
          isComputing ? CarrierMonitorTest::computeForever : () -> openFile(Path.of(arguments[0])));
    }
    Thread.sleep(Duration.ofMillis(500));
    boolean hasRun =
        Thread.startVirtualThread(() -> {})
            .join(Duration.ofSeconds(isMonitored && !isComputing ? 30 : 1));
    System.out.println(hasRun ? "ran" : "starved");
    Runtime.getRuntime().halt(0);
  }

  private static void computeForever() {
    while (!Thread.interrupted()) {
      Thread.onSpinWait();
    }
  }

  private static void openFile(Path file) {
    try {
      FileChannel.open(file).close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
