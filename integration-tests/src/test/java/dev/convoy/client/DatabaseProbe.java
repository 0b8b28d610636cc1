package dev.convoy.client;

import static dev.convoy.server.system.SchemaFormatter.quoteLiteral;
import static dev.convoy.server.system.SchemaFormatter.quoteName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;

/**
 * Records what a {@link RandomDatabase} holds and how it behaves: the rows or the error of each
 * statement. Only the sequences change.
 */
final class DatabaseProbe {
  static final String USER_SCHEMAS = " NOT IN ('pg_catalog', 'information_schema', 'convoy')";

  /** The owner of a view lacks a privilege, or a materialized view is not populated. */
  private static final String UNREADABLE_VIEW = "42501|55000";

  /** A quoted body names a renamed schema, type, label or function, or an ambiguous overload. */
  private static final String INVALID_BODY = "3F000|42704|22P02|42883|42725";

  /** A row or value violates a constraint, or a sequence is at its limit. */
  private static final String REJECTED_VALUE = "23502|23505|23514|2200H";

  private static final String WRITE_TO_VIEW = "0A000|42809";

  private final SqlClient client;
  private final Map<String, List<String>> results = new LinkedHashMap<>();

  DatabaseProbe(SqlClient client) throws SQLException {
    this.client = client;
    client.execute("SET TimeZone = 'UTC'");
  }

  Map<String, List<String>> getResults() {
    return results;
  }

  /** Returns the SQL names of the relations whose relkind is one of the letters {@code kinds}. */
  static List<String> listRelations(SqlClient client, String kinds) throws SQLException {
    return client.queryRows(
        """
        SELECT quote_ident(nspname) || '.' || quote_ident(relname) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE nspname%s AND strpos('%s', relkind::text) > 0 ORDER BY 1"""
            .formatted(USER_SCHEMAS, kinds));
  }

  void recordQuery(String query) throws SQLException {
    results.put(query, client.queryRows(query));
  }

  void probeAllObjects() throws SQLException, IOException {
    for (String sequence : listRelations(client, "S")) {
      probeAsEachRole("SELECT last_value > 0, is_called FROM " + sequence);
      probeAsEachRole("SELECT nextval(" + quoteLiteral(sequence) + ")");
    }
    for (String relation : listRelations(client, "rvm")) {
      probeRelation(relation);
    }
    for (String function : listNames("proname", "pg_proc", "pronamespace", "true")) {
      probeAsEachRole("SELECT * FROM " + function + "(12)");
    }
    for (String type : listNames("typname", "pg_type", "typnamespace", "typtype IN ('d', 'e')")) {
      for (String form :
          List.of("enum_range(NULL::%s)", "NULL::%s", "'13'::%s", "'-1'::%s", "'open'::%s")) {
        probeStatement("convoy", "SELECT " + form.formatted(type));
      }
    }
  }

  private List<String> listNames(
      String column, String catalog, String schemaColumn, String condition) throws SQLException {
    return client.queryRows(
        "SELECT DISTINCT quote_ident(nspname) || '.' || quote_ident(%s) FROM pg_catalog.%s JOIN pg_catalog.pg_namespace n ON n.oid = %s WHERE %s AND nspname%s ORDER BY 1"
            .formatted(column, catalog, schemaColumn, condition, USER_SCHEMAS));
  }

  void probeRelation(String relation) throws SQLException, IOException {
    // The binary format of the other types has OIDs.
    String items =
        formatColumns(
            relation,
            "CASE WHEN typnamespace <> 11 OR typname ~ '^_?reg' THEN '::text' ELSE '' END",
            "true");
    recordBinaryRows("SELECT " + items + " FROM " + relation + " ORDER BY id");
    probeAsEachRole("SELECT id FROM " + relation);
    probeAsEachRole("UPDATE " + relation + " SET id = id RETURNING id");
    String stableItems =
        formatColumns(
            relation, "''", "coalesce(pg_get_expr(adbin, adrelid), '') NOT LIKE '%now()%'");
    probeAsEachRole("INSERT INTO " + relation + " (id) VALUES (100) RETURNING " + stableItems);
    for (int id : List.of(1, 1000)) {
      probeStatement(
          "convoy", "INSERT INTO " + relation + " (id) VALUES (" + id + ") RETURNING id");
    }
  }

  private String formatColumns(String relation, String suffixSql, String condition)
      throws SQLException {
    List<String> items =
        client.queryRows(
            """
        SELECT quote_ident(attname) || %s FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
          LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped AND %s ORDER BY attnum"""
                .formatted(suffixSql, quoteLiteral(relation), condition));
    // The catalog lists no column of an invalid view.
    return items.isEmpty() ? "id" : String.join(", ", items);
  }

  /** No flaw of the text format can hide a difference of these rows. */
  private void recordBinaryRows(String query) throws SQLException, IOException {
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    try {
      client
          .connection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)", rows);
      results.put(query, List.of(HexFormat.of().formatHex(rows.toByteArray())));
    } catch (SQLException failure) {
      recordFailure(query, failure, UNREADABLE_VIEW, INVALID_BODY);
    }
  }

  private void probeAsEachRole(String sql) throws SQLException {
    for (String role :
        client.queryRows(
            "SELECT rolname FROM pg_catalog.pg_roles WHERE rolname !~ '^pg_|^outsider$' ORDER BY 1")) {
      probeStatement(role, sql);
    }
  }

  private void probeStatement(String role, String sql) throws SQLException {
    String key = role + ": " + sql;
    client.execute("BEGIN; SET LOCAL ROLE " + quoteName(role));
    try {
      results.put(key, client.queryRows(sql));
    } catch (SQLException failure) {
      recordFailure(key, failure, UNREADABLE_VIEW, INVALID_BODY, REJECTED_VALUE, WRITE_TO_VIEW);
    } finally {
      client.execute("ROLLBACK");
    }
  }

  private void recordFailure(String key, SQLException failure, String... expectedStates) {
    String state = failure.getSQLState();
    assertThat(state)
        .as("%s: %s", key, failure.getMessage())
        .matches(String.join("|", expectedStates));
    // Which row and constraint a violation names depends on the shard count.
    results.put(key, List.of(state, state.matches(REJECTED_VALUE) ? "" : failure.getMessage()));
  }
}
