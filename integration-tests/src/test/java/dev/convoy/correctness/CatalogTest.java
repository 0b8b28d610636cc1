package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.Resources;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** The catalogs and their types give the results of PostgreSQL 15 on the same schema. */
final class CatalogTest {
  /** The OIDs from this one on differ between installations. */
  private static final int FIRST_ASSIGNED_OID = 10_000;

  private static TestCluster cluster;
  private static SqlClient convoy;
  private static SqlClient reference;

  @BeforeAll
  static void connect() throws SQLException, IOException {
    cluster = new TestCluster(2, 2);
    convoy = new SqlClient(cluster.connect(1));
    ReferenceServer server = ReferenceServer.getShared();
    try (SqlClient administrator = new SqlClient(server.connect())) {
      administrator.execute("CREATE DATABASE catalogs");
    }
    reference =
        new SqlClient(
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/catalogs?user=convoy"));
    assumeThat(reference.queryValue("SHOW server_version")).startsWith("15.");
  }

  @AfterAll
  static void disconnect() throws SQLException {
    reference.close();
    convoy.close();
    cluster.close();
  }

  @BeforeEach
  void beginTransactions() throws SQLException {
    convoy.execute("BEGIN");
    reference.execute("BEGIN");
  }

  @AfterEach
  void rollBackTransactions() throws SQLException {
    convoy.execute("ROLLBACK");
    reference.execute("ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog_types", "primary_key_names", "catalog_rows"})
  void givesTheSameTypesRowsAndErrors(String fileName) throws SQLException {
    SoftAssertions assertions = new SoftAssertions();
    for (String sql : Resources.readText("/dialect/" + fileName + ".txt").lines().toList()) {
      assertions
          .assertThat(describeOutcome(convoy, sql))
          .as(sql)
          .containsExactlyInAnyOrderElementsOf(describeOutcome(reference, sql));
    }
    assertions.assertAll();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT oid, oid::regprocedure, prokind, proisstrict, proretset, provolatile, provariadic, prorettype, pronargs, proallargtypes,"
            + " proargmodes, proargnames, pg_get_function_result(oid), pg_get_function_arguments(oid) FROM pg_proc WHERE oid < 10000",
        "SELECT oid, oid::regtype, typname, typlen, typbyval, typtype, typcategory, typispreferred, typelem, typinput, typoutput,"
            + " typreceive, typsend, typalign, typstorage, typcollation, typdelim FROM pg_type WHERE oid < 10000",
        "SELECT oid, opcname, opcmethod, opcfamily, opcintype, opcdefault, opckeytype FROM pg_opclass",
        "SELECT specific_name, routine_type, data_type FROM information_schema.routines WHERE routine_name !~ '^convoy'"
      })
  void listsOnlyBuiltInObjectsOfPostgres(String sql) throws SQLException {
    assertThat(convoy.queryRows(sql)).hasSizeGreaterThan(20).isSubsetOf(reference.queryRows(sql));
  }

  @Test
  void listsTheFunctionsThatResolve() throws SQLException {
    reference.execute(Resources.readText("/dialect/catalog_probes.sql").split(";\n", 2)[0]);
    List<String> expectedOids =
        new ArrayList<>(
            convoy.queryRows(
                "SELECT unnest(array_remove(ARRAY[typinput, typoutput, typreceive, typsend]::oid[], 0::oid)) FROM pg_type"));
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      for (String row : reference.queryRows(Resources.readText("/dialect/function_calls.sql"))) {
        String[] fields = row.split("\\|", 2);
        if (QueryOutcome.execute(client.connection(), fields[1]).getSqlState().equals("00000")) {
          expectedOids.add(fields[0]);
        }
      }
    }
    assertThat(convoy.queryRows("SELECT oid FROM pg_proc WHERE proname !~ '^convoy'"))
        .hasSameElementsAs(expectedOids);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT coalesce(proallargtypes, proargtypes::oid[]) FROM pg_proc",
        "SELECT (coalesce(proallargtypes, proargtypes::oid[]))[1] FROM pg_proc",
        "SELECT proargtypes < '23 23' FROM pg_proc",
        "SELECT proargtypes >= ALL (SELECT proargtypes FROM pg_proc) FROM pg_proc",
        "SELECT greatest(proargtypes, '23 23') FROM pg_proc",
        "SELECT max(proargtypes) FROM pg_proc",
        "SELECT proallargtypes = proargtypes::oid[] FROM pg_proc",
        "CREATE TABLE arguments AS SELECT proargtypes::oid[] FROM pg_proc",
        "CREATE TABLE loads (id integer); CREATE TABLE log (source regclass DEFAULT 'loads')"
      })
  void refusesValuesThatItCannotRepresent(String sql) {
    convoy.assertFails("0A000", sql);
  }

  /** Returns the type OIDs and the rows of the result, or the fields of the error. */
  private static List<String> describeOutcome(SqlClient client, String sql) throws SQLException {
    List<String> lines = new ArrayList<>();
    client.execute("SAVEPOINT before_statement");
    try (Statement statement = client.connection().createStatement()) {
      if (statement.execute(sql)) {
        ResultSet results = statement.getResultSet();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          int typeOid = results.unwrap(PgResultSet.class).getColumnOID(column);
          lines.add("type of column " + column + ": " + Math.min(typeOid, FIRST_ASSIGNED_OID));
        }
        lines.addAll(SqlClient.readRows(results));
      }
    } catch (PSQLException failure) {
      client.execute("ROLLBACK TO before_statement");
      ServerErrorMessage error = failure.getServerErrorMessage();
      lines.addAll(Arrays.asList(error.getSQLState(), error.getConstraint(), error.getTable()));
    }
    return lines;
  }
}
