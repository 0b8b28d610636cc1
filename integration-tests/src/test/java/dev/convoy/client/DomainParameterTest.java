package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An untyped parameter that is cast to a domain is a value of that domain, and is not truncated.
 */
final class DomainParameterTest extends WireProtocolFixture {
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
