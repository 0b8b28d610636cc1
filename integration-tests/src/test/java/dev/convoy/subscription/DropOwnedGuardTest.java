package dev.convoy.subscription;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** DROP OWNED passes the guards of any other drop. */
@Timeout(120)
final class DropOwnedGuardTest {
  @Test
  void keepsTheColumnsOfASubscribedTable() throws Exception {
    try (ReferenceServer server = SourceServer.start(15);
        TestCluster cluster = new TestCluster(1, 1);
        SqlClient source = new SqlClient(server.connect());
        SqlClient convoy = new SqlClient(cluster.connect(1))) {
      source.execute(
          """
          CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders (id integer PRIMARY KEY, status status);
          INSERT INTO orders VALUES (1, 'open'); CREATE PUBLICATION feed FOR TABLE orders""");
      convoy.execute(SourceServer.formatCreate("feed", server));
      SourceServer.assertSameRows(source, convoy, "feed", "TABLE orders");
      convoy.execute("CREATE ROLE keeper; ALTER TYPE status OWNER TO keeper");
      convoy.assertFails("55000", "DROP OWNED BY keeper CASCADE");
      source.execute("INSERT INTO orders VALUES (2, 'open')");
      SourceServer.assertSameRows(source, convoy, "feed", "TABLE orders");
    }
  }
}
