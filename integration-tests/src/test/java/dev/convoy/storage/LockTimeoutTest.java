package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void freesTheRowLocksSinceTheLastSavepointAtAnError() throws SQLException {
    try (SqlClient failed = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient other = TestCluster.getShared().connectAs(2, "convoy")) {
      failed.execute(
          "CREATE TABLE freed_rates AS SELECT id, 0 AS rate FROM generate_series(1, 2) id");
      failed.execute("BEGIN; UPDATE freed_rates SET rate = 1 WHERE id = 1; SAVEPOINT before_error");
      failed.execute("UPDATE freed_rates SET rate = 1 WHERE id = 2");
      failed.assertFails("22012", "SELECT 1 / 0");
      other.execute(
          "SET lock_timeout = '300ms'; UPDATE freed_rates SET rate = rate + 10 WHERE id = 2");
      other.assertFails("55P03", "UPDATE freed_rates SET rate = 5 WHERE id = 1");
      failed.execute("ROLLBACK TO before_error; COMMIT");
      assertThat(other.queryRows("TABLE freed_rates")).containsExactlyInAnyOrder("1|1", "2|10");
      failed.execute("DROP TABLE freed_rates");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE %s SET rate = 1", "LOCK TABLE %s"})
  void findsNoDeadlockAmongWaitsThatHaveTimedOut(String lockSql) throws SQLException {
    try (SqlClient first = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient second = TestCluster.getShared().connectAs(2, "convoy")) {
      first.execute(
          "CREATE TABLE first_rates AS SELECT 0 AS rate; CREATE TABLE second_rates AS SELECT 0 AS rate");
      first.execute("BEGIN; " + lockSql.formatted("first_rates"));
      second.execute("BEGIN; " + lockSql.formatted("second_rates"));
      for (int attempt = 0; attempt < 8; attempt++) {
        SqlClient waiter = attempt % 2 == 0 ? first : second;
        waiter.execute("SAVEPOINT before_wait; SET LOCAL lock_timeout = '100ms'");
        waiter.assertFails(
            "55P03", lockSql.formatted(attempt % 2 == 0 ? "second_rates" : "first_rates"));
        waiter.execute("ROLLBACK TO before_wait");
      }
      second.execute("ROLLBACK");
      first.execute("ROLLBACK; DROP TABLE first_rates, second_rates");
    }
  }
}
