package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The rows of a load do not stay in the heap if many shards make its buffers small. */
@Timeout(600)
final class WideRowLoadTest {
  private static final int ROW_COUNT = 40_000;

  @Test
  void loadsMoreThanTheLimitOfUncommittedRows() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 192, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("CREATE TABLE notes (id integer PRIMARY KEY, note text)");
      CopyIn copy =
          client
              .connection()
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY notes FROM STDIN");
      Random random = new Random(1);
      byte[] note = new byte[3072];
      for (int id = 0; id < ROW_COUNT; id++) {
        random.nextBytes(note);
        byte[] line =
            (id + "\t" + Base64.getEncoder().encodeToString(note) + "\n")
                .getBytes(StandardCharsets.UTF_8);
        copy.writeToCopy(line, 0, line.length);
      }
      assertThat(copy.endCopy()).isEqualTo(ROW_COUNT);
      assertThat(client.queryValue("SELECT count(*) FROM notes WHERE length(note) = 4096"))
          .isEqualTo(String.valueOf(ROW_COUNT));
    }
  }
}
