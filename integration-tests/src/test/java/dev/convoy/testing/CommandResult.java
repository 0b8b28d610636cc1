package dev.convoy.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The exit status of a process, and its standard output and standard error, merged. */
public record CommandResult(int exitStatus, String output) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  public static CommandResult run(Map<String, String> environment, List<String> command) {
    try {
      Path outputFile = Files.createTempFile("convoy-command", ".log");
      try {
        ProcessBuilder builder =
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        process.getOutputStream().close();
        if (!process.waitFor(TIMEOUT)) {
          process.destroyForcibly();
          throw new AssertionError(
              command + " exceeded its timeout: " + Files.readString(outputFile));
        }
        return new CommandResult(process.exitValue(), Files.readString(outputFile));
      } finally {
        Files.delete(outputFile);
      }
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException("cannot run " + command, failure);
    }
  }

  /** Returns the output of a command that must have succeeded. */
  public String getCheckedOutput() {
    return getCheckedOutput(0);
  }

  public String getCheckedOutput(int expectedStatus) {
    assertThat(exitStatus).as(output).isEqualTo(expectedStatus);
    return output;
  }
}
