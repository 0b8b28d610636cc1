package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An identifier is cut to 63 bytes, with PostgreSQL's results, notices and errors. */
final class LongIdentifierTest {
  private static final String SCRIPT =
      """
      SELECT 1 AS @, 2 AS "@""x"
      CREATE TABLE @ (@ integer PRIMARY KEY, cost integer)
      INSERT INTO @_a (@_b) VALUES (1) RETURNING @_c
      CREATE TABLE @_a (id integer)
      CREATE TABLE long_columns (@_a integer, @_b integer)
      CREATE INDEX ON @ (@)
      CREATE INDEX ON @ (cost)
      CREATE INDEX ON @ (cost)
      SELECT indexname FROM pg_indexes WHERE tablename = '@' ORDER BY 1
      SELECT '@'::regclass
      CREATE VIEW v@ AS SELECT @_a FROM @_b
      TABLE v@_a
      PREPARE @_a AS SELECT @_b.@ FROM @ @_c
      EXECUTE @_b
      BEGIN
      DECLARE @_a CURSOR FOR SELECT 1
      FETCH @_b
      COMMIT
      DROP VIEW v@
      DROP TABLE @""";

  @ParameterizedTest
  @ValueSource(strings = {"N", "é", "港"})
  void cutsNamesAsPostgres(String letter) throws IOException, SQLException {
    String script = SCRIPT.replace("@", letter.repeat(64));
    assertThat(runScript(TestCluster.getShared().connect(1), script))
        .containsExactlyElementsOf(runScript(ReferenceServer.getShared().connect(), script));
  }

  @Test
  void cutsTheUserNameOfALogin() throws SQLException {
    String name = "r".repeat(70);
    try (SqlClient administrator = TestCluster.getShared().connectAs(1, "convoy")) {
      administrator.execute("CREATE USER " + name);
      try (SqlClient user = TestCluster.getShared().connectAs(1, name)) {
        assertThat(user.queryValue("SELECT current_user::text")).isEqualTo("r".repeat(63));
      }
      administrator.execute("DROP USER " + "r".repeat(63));
    }
  }

  private static List<String> runScript(Connection connection, String script) throws SQLException {
    List<String> output = new ArrayList<>();
    try (connection) {
      for (String sql : script.lines().toList()) {
        try (Statement statement = connection.createStatement()) {
          if (statement.execute(sql)) {
            ResultSet results = statement.getResultSet();
            output.add(results.getMetaData().getColumnLabel(1));
            output.addAll(SqlClient.readRows(results));
          }
          for (SQLWarning notice = statement.getWarnings();
              notice != null;
              notice = notice.getNextWarning()) {
            output.add(notice.getSQLState() + " " + notice.getMessage());
          }
        } catch (SQLException failure) {
          output.add(failure.getSQLState());
        }
      }
    }
    return output;
  }
}
