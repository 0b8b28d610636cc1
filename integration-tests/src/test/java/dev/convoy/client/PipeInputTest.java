package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A pipe yields its content only once. */
class PipeInputTest {
  @Test
  void readsThePasswordFileOnce(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("password"), "secret");
    ConnectionOptions options =
        CommandLine.populateCommand(
            new ConnectionOptions(),
            "--password-file=" + file,
            "--hosts=127.0.0.1:" + TestCluster.getShared().getSqlPort(1));
    options.openConnection(0, Duration.ZERO).close();
    Files.delete(file);
    try (SqlClient client = new SqlClient(options.openConnection(1, Duration.ZERO))) {
      assertThat(client.queryValue("SELECT 1")).isEqualTo("1");
    }
  }
}
