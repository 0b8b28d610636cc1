package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Default privileges with and without IN SCHEMA change independently. */
@Timeout(300)
final class DefaultPrivilegeScopeTest {
  private static final String GLOBAL = "ALTER DEFAULT PRIVILEGES ";
  private static final String IN_SCHEMA = GLOBAL + "IN SCHEMA public ";
  private static final String PRIVILEGES =
      """
      SELECT coalesce(string_agg(item, ' ' ORDER BY md5(item)), 'initial')
      FROM (SELECT replace(unnest(relacl::text[]), current_user::text, 'owner') AS item
        FROM pg_class WHERE relname = 'scoped_loads') items""";

  @Test
  void matchesPostgresAfterEachChange() throws SQLException, IOException {
    Random random = new Random(1);
    try (SqlClient convoy = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      String sql =
          "BEGIN; CREATE ROLE scoped_reader;" + GLOBAL + "REVOKE ALL ON TABLES FROM CURRENT_USER";
      for (int step = 0; step < 200; step++) {
        convoy.execute(sql);
        reference.execute(sql);
        assertThat(readNewPrivileges(convoy))
            .as("step %d: %s", step, sql)
            .isEqualTo(readNewPrivileges(reference));
        sql =
            chooseText(random, GLOBAL, IN_SCHEMA)
                + chooseText(random, "GRANT % ON TABLES TO ", "REVOKE % ON TABLES FROM ")
                    .replace("%", chooseText(random, "ALL", "SELECT", "DELETE", "SELECT, UPDATE"))
                + chooseText(
                    random,
                    "scoped_reader",
                    "PUBLIC",
                    "CURRENT_USER",
                    "scoped_reader, PUBLIC, CURRENT_USER");
      }
    }
  }

  @Test
  void restoresBothScopes(@TempDir Path directory) throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 1);
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("CREATE ROLE scoped_reader");
      client.execute(GLOBAL + "GRANT SELECT, INSERT ON TABLES TO scoped_reader");
      client.execute(IN_SCHEMA + "GRANT SELECT, DELETE ON TABLES TO scoped_reader");
      String backup = "--directory=" + directory.resolve("backup");
      TransferCommands.runCommand(cluster, "backup", backup).getCheckedOutput();
      for (String scope : new String[] {GLOBAL, IN_SCHEMA}) {
        TransferCommands.clearCluster(client);
        TransferCommands.runCommand(cluster, "restore", backup).getCheckedOutput();
        client.execute(scope + "REVOKE ALL ON TABLES FROM scoped_reader");
        assertThat(readNewPrivileges(client))
            .contains(scope.equals(GLOBAL) ? "scoped_reader=rd/" : "scoped_reader=ar/");
      }

      client.execute("DROP OWNED BY scoped_reader");
      client.execute(IN_SCHEMA + "GRANT SELECT ON TABLES TO scoped_reader");
      client.execute(IN_SCHEMA + "REVOKE SELECT ON TABLES FROM scoped_reader");
      assertThat(readNewPrivileges(client)).doesNotContain("scoped_reader");
    }
  }

  private static String chooseText(Random random, String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static String readNewPrivileges(SqlClient client) throws SQLException {
    client.execute("CREATE TABLE scoped_loads (id integer)");
    String privileges =
        client.queryValue(PRIVILEGES)
            + client.queryRows(
                "SELECT (relacl IS NULL)::text FROM pg_class WHERE relname = 'scoped_loads'");
    client.execute("DROP TABLE scoped_loads");
    return privileges;
  }
}
