package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The statements that name a table without reading it. The client uses the simple protocol. */
final class LockStatementTest {
  private SqlClient client;
  private SqlClient writer;

  @BeforeEach
  void createTable() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    client =
        new SqlClient(
            DriverManager.getConnection(cluster.getJdbcUrl(1) + "&preferQueryMode=simple"));
    writer = new SqlClient(cluster.connect(2));
    writer.execute("CREATE TABLE unread (id int)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.close();
    writer.execute("DROP TABLE unread");
    writer.close();
  }

  @Test
  void locksInAQueryOfSeveralStatements() throws SQLException {
    client.execute("LOCK unread; INSERT INTO unread VALUES (1)");
    assertThat(writer.queryRows("TABLE unread")).containsExactly("1");
    client.assertFails("25P01", "LOCK unread");
    writer.assertFails("25P01", "LOCK unread");
  }

  @Test
  void setsTheIsolationLevelAfterALock() throws SQLException {
    String lock = "LOCK unread IN ACCESS SHARE MODE;";
    String setLevel = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;";
    client.execute("BEGIN;" + lock + setLevel);
    writer.execute("INSERT INTO unread VALUES (1)");
    assertThat(client.queryRows("TABLE unread")).containsExactly("1");
    writer.execute("INSERT INTO unread VALUES (2)");
    assertThat(client.queryRows("TABLE unread")).containsExactly("1");
    client.assertFails("25001", "ROLLBACK; BEGIN; TABLE unread;" + lock + setLevel);
    client.assertFails("25001", "ROLLBACK; BEGIN; TRUNCATE unread;" + setLevel);
    client.assertFails("25001", "ROLLBACK; BEGIN; SAVEPOINT start;" + setLevel);
  }

  @Test
  void countsNoExplainAsARead() throws SQLException {
    client.execute(
        "BEGIN; PREPARE query AS TABLE unread; EXPLAIN EXECUTE query; EXPLAIN TABLE unread");
    writer.execute("INSERT INTO unread VALUES (1)");
    client.execute("TRUNCATE unread; COMMIT");
    assertThat(writer.queryRows("TABLE unread")).isEmpty();
  }
}
