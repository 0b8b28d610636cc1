import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;

/**
 * Prints DuckDB's version, then the seconds of each query on standard input. The arguments are the
 * database file and the thread count. compare_duckdb.py runs it.
 */
final class TimeDuckDb {
  public static void main(String[] arguments) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("duckdb.read_only", "true");
    properties.setProperty("threads", arguments[1]);
    try (Connection connection =
            DriverManager.getConnection("jdbc:duckdb:" + arguments[0], properties);
        Statement statement = connection.createStatement()) {
      IO.println(connection.getMetaData().getDatabaseProductVersion());
      for (String sql = IO.readln(); sql != null; sql = IO.readln()) {
        long startTime = System.nanoTime();
        try (ResultSet rows = statement.executeQuery(sql)) {
          while (rows.next()) {
            rows.getObject(1);
          }
        }
        IO.println((System.nanoTime() - startTime) / 1e9);
      }
    }
  }
}
