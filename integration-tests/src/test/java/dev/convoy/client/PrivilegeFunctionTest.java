package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the functions that report privileges with PostgreSQL's. */
class PrivilegeFunctionTest {
  private static final String SETUP =
      """
      BEGIN; CREATE ROLE audit_group; CREATE ROLE audit_reader IN ROLE audit_group; CREATE ROLE audit_owner;
      CREATE TABLE audit_rates (id integer); ALTER TABLE audit_rates OWNER TO audit_owner;
      GRANT SELECT ON audit_rates TO audit_group; GRANT DELETE ON audit_rates TO PUBLIC;
      GRANT CREATE ON SCHEMA public TO audit_group; SAVEPOINT setup""";

  private static final List<String> ROLES =
      List.of(
          "'audit_reader'",
          "(SELECT oid FROM pg_roles WHERE rolname = 'audit_reader')",
          "'audit_owner'",
          "'audit_missing'",
          "NULL::text");

  @Test
  void reportsWhatPostgresReports() throws SQLException, IOException {
    List<String> calls = new ArrayList<>();
    for (String role : ROLES) {
      for (String call :
          List.of(
              "has_table_privilege(%s, 'audit_rates', 'SELECT')",
              "has_table_privilege(%s, 'audit_rates', 'insert , Delete')",
              "has_table_privilege(%s, 'audit_rates', 'UPDATE')",
              "has_table_privilege(%s, 'audit_rates', 'SELECT WITH GRANT OPTION')",
              "has_any_column_privilege(%s, 'audit_rates', 'SELECT')",
              "has_schema_privilege(%s, 'public', 'CREATE')",
              "has_database_privilege(%s, current_database(), 'TEMP')",
              "has_database_privilege(%s, current_database(), 'CREATE')",
              "pg_has_role(%s, 'audit_group', 'MEMBER')")) {
        calls.add(call.formatted(role));
      }
    }
    calls.addAll(
        List.of(
            "has_table_privilege('public', 'audit_rates', 'DELETE')",
            "has_table_privilege('public', 'audit_rates', 'SELECT')",
            "has_table_privilege('pg_read_all_data', 'audit_rates', 'SELECT')",
            "has_table_privilege('audit_rates', 'SELECTS')",
            "has_table_privilege('audit_rates', NULL)",
            "has_table_privilege('audit_missing', 'SELECT')",
            "has_any_column_privilege('audit_rates', 'DELETE')",
            "has_schema_privilege('audit_missing', 'USAGE')",
            "has_schema_privilege('pg_catalog', 'USAGE')",
            "has_database_privilege('audit_missing', 'CONNECT')",
            "pg_has_role('audit_missing', 'USAGE')",
            "pg_has_role('audit_reader', 'audit_group', 'MEMBER WITH ADMIN OPTION')",
            "pg_has_role('audit_group', 'OWNER')"));
    try (SqlClient convoy = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      assertThat(evaluateCalls(convoy, calls))
          .containsExactlyElementsOf(evaluateCalls(reference, calls));
    }
  }

  private static List<String> evaluateCalls(SqlClient client, List<String> calls)
      throws SQLException {
    client.execute(SETUP);
    List<String> results = new ArrayList<>();
    for (String call : calls) {
      try {
        results.add(call + ": " + client.queryValue("SELECT " + call));
      } catch (SQLException failure) {
        results.add(call + ": " + failure.getSQLState());
        client.execute("ROLLBACK TO setup");
      }
    }
    client.execute("ROLLBACK");
    return results;
  }
}
