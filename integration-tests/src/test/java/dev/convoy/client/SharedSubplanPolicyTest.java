package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

final class SharedSubplanPolicyTest {
  /** The body of pg_has_role has nested subqueries, whose alternative plans share their inputs. */
  @Test
  void updatesUnderAPolicyOnMembership() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 2);
        SqlClient client = cluster.connectAs(1, "convoy&socketTimeout=60")) {
      client.execute(
          """
          CREATE ROLE dispatcher; CREATE TABLE tours (id integer PRIMARY KEY, team name);
          INSERT INTO tours VALUES (1, 'dispatcher'), (2, 'convoy'); GRANT ALL ON tours TO dispatcher;
          ALTER TABLE tours ENABLE ROW LEVEL SECURITY;
          CREATE POLICY by_team ON tours USING (pg_has_role(team, 'member'))""");
      client.execute("SET ROLE dispatcher; SET statement_timeout = '15s'");
      assertThat(client.execute("UPDATE tours SET team = team WHERE id = 1")).isEqualTo(1);
      assertThat(client.execute("UPDATE tours SET team = team WHERE id = 2")).isZero();
    }
  }
}
