package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.convoy.testing.SqlClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An untyped parameter that is cast to a domain is a value of that domain, and is not truncated.
 */
final class DomainParameterTest extends WireProtocolFixture {
  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "prepareThreshold=-1"})
  void describesAnArrayOfADomainAsItsOwnType(String option) throws SQLException {
    try (Connection connection = cluster.connect(1)) {
      String url = Splitter.on('?').splitToList(connection.getMetaData().getURL()).getFirst();
      try (Connection client = DriverManager.getConnection(url + "?user=convoy&" + option);
          Statement statement = client.createStatement()) {
        client.setAutoCommit(false);
        statement.execute(
            "CREATE DOMAIN amount AS numeric(30, 2); CREATE TABLE invoices (amounts amount[])");
        for (String sql :
            List.of(
                "INSERT INTO invoices VALUES ('{1.5}') RETURNING amounts, amounts::numeric[]",
                "SELECT ARRAY(SELECT amounts[1] FROM invoices), amounts::numeric[] FROM invoices",
                "SELECT amounts, amounts::numeric[] FROM invoices")) {
          try (ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("_amount");
            assertThat(rows.getMetaData().getColumnTypeName(2)).isEqualTo("_numeric");
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo("{1.50}");
          }
        }
        client.rollback();
      }
    }
  }

  @Test
  void describesAnArrayOfADomainAlikeInEachExecution() throws SQLException {
    try (Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE DOMAIN item AS integer; CREATE TABLE lists (id integer PRIMARY KEY, items item[])");
      String url = Splitter.on('?').splitToList(connection.getMetaData().getURL()).getFirst();
      try (Connection client =
              DriverManager.getConnection(url + "?user=convoy&prepareThreshold=0");
          PreparedStatement lookup =
              client.prepareStatement("SELECT items FROM lists WHERE id = ?")) {
        for (int id = 1; id <= 5; id++) {
          lookup.setInt(1, id);
          try (ResultSet rows = lookup.executeQuery()) {
            assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("_item");
          }
        }
      } finally {
        statement.execute("DROP TABLE lists; DROP DOMAIN item");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT rate FROM rates WHERE id = $1 | rate TYPE numeric(10, 4) | true",
        "SELECT rate FROM rates WHERE id = $1 | rate TYPE numeric | true",
        "SELECT code FROM rates WHERE id = $1 | code TYPE varchar(9) | true",
        "UPDATE rates SET code = code WHERE id = $1 RETURNING rate | rate TYPE numeric(10, 4) | true",
        "UPDATE rates SET code = code WHERE id = $1 RETURNING rate * 2 | rate TYPE numeric(10, 4) | false",
        "SELECT greatest($1::numeric(8, 2), 1::numeric(8, 2)), $1::numeric, $1::varchar(3), coalesce(rate, $1::numeric), sum(rate), CASE WHEN $1::numeric > 0 THEN 1.5::numeric(4, 1) END FROM rates GROUP BY rate | rate TYPE numeric(10, 4) | false"
      })
  void failsOnlyAfterAChangeOfADescribedModifier(String sql, String alteration, boolean isChanged)
      throws IOException, SQLException {
    assertThat(
            runQuery(
                """
                CREATE SCHEMA described_modifier; SET search_path = described_modifier;
                CREATE TABLE rates (id integer PRIMARY KEY, rate numeric(8, 2), code varchar(3));
                INSERT INTO rates VALUES (1, 1.5, 'AMS')"""))
        .doesNotContain("E");
    try (SqlClient other = cluster.connectAs(2, "convoy")) {
      sendParse(sql);
      sendMessage('D', "S\0");
      // The later executions reuse a plan.
      for (int execution = 0; execution < 8; execution++) {
        assertThat(runUnnamed("1")).doesNotContain("E");
      }
      other.execute("ALTER TABLE described_modifier.rates ALTER " + alteration);
      assertThat(runUnnamed("1").contains("E") && getLastError().contains("0A000"))
          .isEqualTo(isChanged);
    } finally {
      assertThat(runQuery("DROP SCHEMA described_modifier CASCADE")).doesNotContain("E");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO ports VALUES ($1::port_code) | false",
        "INSERT INTO ports VALUES ($1::port_code) | true",
        "UPDATE ports SET code = $1 WHERE code = $1::port_code | false",
        "SELECT code FROM ports WHERE code = $1::port_code | false",
        "SELECT code FROM ports WHERE code = $1::port_code | true"
      })
  void refusesALongValue(String sql, boolean isDescribed) throws IOException {
    assertThat(
            runQuery(
                """
                CREATE SCHEMA domain_parameter; SET search_path = domain_parameter;
                CREATE DOMAIN port_code AS varchar(3); CREATE TABLE ports (code port_code PRIMARY KEY)"""))
        .doesNotContain("E");
    try {
      sendParse(sql);
      if (isDescribed) {
        sendMessage('D', "S\0");
      }
      // The later executions reuse a plan.
      for (String code : new String[] {"AMS", "HAM", "RTM"}) {
        assertThat(runUnnamed(code)).doesNotContain("E");
      }
      assertThat(runUnnamed("OSLO")).endsWith("EZ");
      assertThat(getLastError()).contains("22001");
    } finally {
      assertThat(runQuery("DROP SCHEMA domain_parameter CASCADE")).doesNotContain("E");
    }
  }
}
