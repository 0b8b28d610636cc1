package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

class JdbcTest {
  private static final String SLOW_QUERY = "SELECT count(*) FROM generate_series(1, 100000000000)";

  private final TestCluster cluster = TestCluster.getShared();
  private Connection connection;
  private SqlClient client;

  @BeforeEach
  void connect() throws SQLException {
    connection = cluster.connect(1);
    client = new SqlClient(connection);
    client.execute(
        "DROP TABLE IF EXISTS jdbc_items CASCADE; CREATE TABLE jdbc_items (id integer PRIMARY KEY, label varchar(20) DEFAULT 'none', price numeric(8, 2))");
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  @Test
  void transfersEveryTypeAsTextAndAsBinary() throws SQLException {
    List<Object> values =
        List.of(
            true,
            (short) -7,
            1 << 30,
            Long.MIN_VALUE,
            new BigDecimal("-12345678901234567890.0012300"),
            1.5f,
            -2.25e100,
            "Köln \\ 'x'",
            LocalDate.of(1999, 12, 31),
            LocalDateTime.of(2026, 3, 4, 5, 6, 7, 890_000),
            OffsetDateTime.parse("2026-01-01T00:00:00Z"),
            new UUID(1, -2));
    for (Object value : values) {
      try (PreparedStatement statement = connection.prepareStatement("SELECT ?, NULL::date")) {
        // The driver switches to a named statement and to binary results after five executions.
        for (int execution = 0; execution < 8; execution++) {
          statement.setObject(1, value);
          ResultSet results = statement.executeQuery();
          assertThat(results.next()).isTrue();
          assertThat(results.getObject(1, value.getClass())).isEqualTo(value);
          assertThat(results.getObject(2)).isNull();
        }
      }
    }
  }

  @Test
  void infersParameterTypes() throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT label FROM jdbc_items WHERE id = ? AND price > ? LIMIT ?")) {
      var parameters = statement.getParameterMetaData();
      assertThat(
              List.of(
                  parameters.getParameterTypeName(1),
                  parameters.getParameterTypeName(2),
                  parameters.getParameterTypeName(3)))
          .containsExactly("int4", "numeric", "int8");
      assertThat(statement.getMetaData().getColumnTypeName(1)).isEqualTo("varchar");
    }
  }

  @Test
  void storesABatchAtomically() throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO jdbc_items (id) VALUES (?)")) {
      addIds(insert, IntStream.range(0, 200));
      assertThat(insert.executeBatch()).hasSize(200).containsOnly(1);
      addIds(insert, IntStream.of(500, 7, 501));
      assertThatThrownBy(insert::executeBatch)
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("23505"));
    }
    assertThat(client.queryValue("SELECT count(*), max(id), min(label) FROM jdbc_items"))
        .isEqualTo("200|199|none");
  }

  @Test
  void runsOtherStatementsWhileAPortalIsSuspended() throws SQLException {
    client.execute("INSERT INTO jdbc_items (id) SELECT generate_series(1, 10000)");
    connection.setAutoCommit(false);
    try (PreparedStatement query =
        connection.prepareStatement("SELECT id FROM jdbc_items ORDER BY id")) {
      query.setFetchSize(700);
      ResultSet results = query.executeQuery();
      assertThat(results.next()).isTrue();
      assertThat(client.execute("DELETE FROM jdbc_items WHERE id > 5")).isEqualTo(9995);
      assertThat(SqlClient.readRows(results))
          .isEqualTo(IntStream.rangeClosed(2, 10_000).mapToObj(Integer::toString).toList());
    }
  }

  @Test
  void preparesAgainWhenTheResultTypeChanges() throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT * FROM jdbc_items");
        SqlClient other = new SqlClient(cluster.connect(2))) {
      for (int execution = 0; execution < 7; execution++) {
        assertThat(SqlClient.readRows(query.executeQuery())).isEmpty();
      }
      other.execute("DROP TABLE jdbc_items; CREATE TABLE jdbc_items AS SELECT 'x' AS id");
      assertThat(SqlClient.readRows(query.executeQuery())).containsExactly("x");
    }
  }

  @Test
  void stopsAQueryOnCancelAndOnTimeout() throws SQLException {
    try (java.sql.Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute(SLOW_QUERY))
          .hasMessageContaining("due to user request");
    }
    client.execute("SET statement_timeout = '200ms'");
    assertThat(client.assertFails("57014", SLOW_QUERY)).contains("statement timeout");
    client.execute("RESET statement_timeout");

    assertThat(client.queryValue("SELECT 1")).isEqualTo("1");
  }

  @Test
  void listsAndCancelsAQueryFromAnotherNode() throws Exception {
    String pid = client.queryValue("SELECT pg_backend_pid()");
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        SqlClient other = new SqlClient(cluster.connect(3))) {
      Future<String> message = executor.submit(() -> client.assertFails("57014", SLOW_QUERY));
      while (other
          .queryRows(
              "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%generate_series%' AND pid = "
                  + pid)
          .isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(message.get()).contains("due to user request");
      assertThat(other.queryValue("SELECT pg_terminate_backend(" + pid + ")")).isEqualTo("t");
      assertThat(connection.isValid(5)).isFalse();
    }
  }

  @Test
  @org.junit.jupiter.api.Timeout(60)
  void stopsTheQueryOfAClientThatHasGone() throws Exception {
    String stateQuery =
        "SELECT state FROM pg_stat_activity WHERE pid = "
            + client.queryValue("SELECT pg_backend_pid()");
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        SqlClient other = new SqlClient(cluster.connect(2))) {
      var _ = executor.submit(() -> client.execute(SLOW_QUERY));
      while (!other.queryValue(stateQuery).equals("active")) {
        Thread.sleep(20);
      }
      connection.abort(Runnable::run);
      while (!other.queryRows(stateQuery).isEmpty()) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void survivesAStatementThatExhaustsTheHeap() throws SQLException {
    client.execute("INSERT INTO jdbc_items (id) VALUES (1000000000)");
    for (String sql :
        List.of(
            "SELECT length(repeat('x', 1000000000))",
            "SELECT length(repeat('x', id)) FROM jdbc_items")) {
      assertThatThrownBy(() -> client.execute(sql))
          .isInstanceOfSatisfying(
              SQLException.class,
              failure -> assertThat(failure.getSQLState()).isIn("53200", "54000"));
      assertThat(client.queryValue("SELECT count(*) FROM jdbc_items")).isEqualTo("1");
    }
  }

  @Test
  void streamsALargeResultInOrder() throws SQLException {
    assertThat(
            client.queryRows("SELECT n, 'row ' || n FROM generate_series(1, 50000) n ORDER BY n"))
        .isEqualTo(IntStream.rangeClosed(1, 50_000).mapToObj(n -> n + "|row " + n).toList());
  }

  @Test
  void copiesInAndOutAndStoresNothingOfABadCopy() throws Exception {
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    assertThat(
            copies.copyIn(
                "COPY jdbc_items (price, id) FROM STDIN CSV HEADER",
                new StringReader("price,id\n1.5,1\n,2\n")))
        .isEqualTo(2);
    String rows =
        IntStream.range(10, 200_000).mapToObj(id -> id + "\ta\t1\n").collect(Collectors.joining());
    assertThatThrownBy(
            () ->
                copies.copyIn(
                    "COPY jdbc_items FROM STDIN", new StringReader(rows + "3\tb\tcheap\n" + rows)))
        .hasMessageContaining("line 199991, column price: \"cheap\"");
    CopyIn cancelled = copies.copyIn("COPY jdbc_items FROM STDIN");
    cancelled.writeToCopy(rows.getBytes(UTF_8), 0, rows.length());
    cancelled.cancelCopy();
    StringWriter output = new StringWriter();
    copies.copyOut(
        "COPY (SELECT * FROM jdbc_items ORDER BY id) TO STDOUT (FORMAT csv, HEADER)", output);
    assertThat(output.toString()).isEqualTo("id,label,price\n1,none,1.50\n2,none,\n");
  }

  @Test
  void describesTheSchema() throws SQLException {
    client.execute("CREATE VIEW jdbc_prices AS SELECT id, price * 2 AS doubled FROM jdbc_items");
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(
            readColumns(
                metadata.getTables(null, "public", "jdbc\\_%", new String[] {"TABLE", "VIEW"}),
                "TABLE_NAME",
                "TABLE_TYPE"))
        .containsExactly("jdbc_items|TABLE", "jdbc_prices|VIEW");
    assertThat(
            readColumns(
                metadata.getColumns(null, "public", "jdbc_items", "%"),
                "COLUMN_NAME",
                "TYPE_NAME",
                "COLUMN_SIZE",
                "IS_NULLABLE",
                "COLUMN_DEF"))
        .containsExactly(
            "id|int4|10|NO|null", "label|varchar|20|YES|'none'", "price|numeric|8|YES|null");
    assertThat(
            readColumns(
                metadata.getColumns(null, "public", "jdbc_prices", "%"),
                "COLUMN_NAME",
                "TYPE_NAME"))
        .containsExactly("id|int4", "doubled|numeric");
    assertThat(readColumns(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "convoy");
    assertThat(readColumns(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("convoy");
    assertThat(readColumns(metadata.getTypeInfo(), "TYPE_NAME")).contains("int8", "timestamptz");
    assertThat(readColumns(metadata.getImportedKeys(null, "public", "jdbc_items"), "FK_NAME"))
        .isEmpty();
    assertThat(
            readColumns(
                metadata.getPrimaryKeys(null, "public", "jdbc_items"),
                "COLUMN_NAME",
                "KEY_SEQ",
                "PK_NAME"))
        .containsExactly("id|1|jdbc_items_pkey");
    assertThat(
            readColumns(
                metadata.getIndexInfo(null, "public", "jdbc_items", false, false),
                "INDEX_NAME",
                "COLUMN_NAME"))
        .containsExactly("jdbc_items_pkey|id");
    client.assertFails("42P01", "SELECT 'jdbc_missing'::regclass");
    client.assertFails("42704", "SELECT current_setting('missing')");
    assertThat(metadata.getSQLKeywords()).isNotNull();
    assertThat(metadata.getMaxColumnsInIndex()).isPositive();
    assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
  }

  @Test
  void reportsVersionsAndRoundTripsOfThePreviousStatement() throws SQLException {
    client.execute("INSERT INTO jdbc_items (id) VALUES (1)");
    long commitVersion =
        Long.parseLong(client.queryValue("SELECT commit_version FROM convoy.last_query"));
    client.queryRows("SELECT * FROM jdbc_items");
    for (int read = 0; read < 2; read++) {
      assertThat(
              client.queryValue(
                  "SELECT snapshot_version >= %d, commit_version, round_trip_count BETWEEN 1 AND round_trip_bound, row_count FROM convoy.last_query"
                      .formatted(commitVersion)))
          .isEqualTo("t|null|t|1");
    }
    assertThat(
            client.queryRows(
                "SELECT query FROM convoy.query_log WHERE commit_version = " + commitVersion))
        .containsExactly("INSERT INTO jdbc_items (id) VALUES (1)");
  }

  private static void addIds(PreparedStatement insert, IntStream ids) throws SQLException {
    for (int id : ids.toArray()) {
      insert.setInt(1, id);
      insert.addBatch();
    }
  }

  private static List<String> readColumns(ResultSet results, String... names) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      StringJoiner row = new StringJoiner("|");
      for (String name : names) {
        row.add(results.getString(name));
      }
      rows.add(row.toString());
    }
    return rows;
  }
}
