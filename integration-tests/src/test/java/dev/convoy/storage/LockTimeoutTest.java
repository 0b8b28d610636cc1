package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LockTimeoutTest {
  @Test
  void endsWaitForLockedRowOrKey() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    try (SqlClient holder = new SqlClient(cluster.connect(1));
        SqlClient waiter = new SqlClient(cluster.connect(2))) {
      holder.execute(
          "CREATE TABLE locked_rates (id int PRIMARY KEY, rate int); INSERT INTO locked_rates VALUES (1, 0)");
      holder.execute(
          "BEGIN; UPDATE locked_rates SET rate = 1; INSERT INTO locked_rates VALUES (2, 0)");
      waiter.execute("SET lock_timeout = '200ms'; SET statement_timeout = '30s'");
      waiter.assertFails("55P03", "UPDATE locked_rates SET rate = 2");
      waiter.execute("BEGIN; INSERT INTO locked_rates VALUES (3, 0); SAVEPOINT before_wait");
      waiter.assertFails("55P03", "INSERT INTO locked_rates VALUES (2, 5)");
      waiter.execute("ROLLBACK TO before_wait; COMMIT");
      holder.execute("COMMIT");
      assertThat(holder.queryValue("SELECT count(*) || ' ' || sum(rate) FROM locked_rates"))
          .isEqualTo("3 1");
      holder.execute("DROP TABLE locked_rates");
    }
  }
}
