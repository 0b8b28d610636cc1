package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lifetime of portals and prepared statements. The replies are those of PostgreSQL 15. */
final class PortalStateTest extends WireProtocolFixture {
  @ParameterizedTest
  @CsvSource({
    "EXECUTE read_rows, SELECT 0, 1",
    "EXECUTE add_row, INSERT 0 0, 3",
    "INSERT INTO counters VALUES (2) RETURNING id, INSERT 0 0, 3",
    "UPDATE counters SET id = id + 1 RETURNING id, UPDATE 0, 2"
  })
  void returnsNoRowsFromAFinishedPortal(String sql, String expectedTag, String expectedSum)
      throws IOException {
    assertThat(
            runQuery(
                """
                CREATE TEMPORARY TABLE counters AS SELECT 1 AS id; PREPARE read_rows AS TABLE counters;
                PREPARE add_row AS INSERT INTO counters VALUES (2) RETURNING id"""))
        .isEqualTo("CCCZ");
    sendParse(sql);
    sendMessage('B', "\0".repeat(8));
    sendMessage('E', "\0".repeat(5));
    sendMessage('E', "\0".repeat(5));
    assertThat(synchronize()).isEqualTo("12DCCZ");
    assertThat(getLastTag()).isEqualTo(expectedTag);
    assertThat(runQuery("SELECT sum(id) FROM counters")).isEqualTo("TDCZ");
    assertThat(getLastValue()).isEqualTo(expectedSum);
  }

  @Test
  void refusesDiscardAllInATransactionBlock() throws IOException {
    assertThat(runQuery("PREPARE kept AS SELECT 1; BEGIN; DISCARD TEMP")).isEqualTo("CCCZ");
    assertThat(runQuery("DISCARD ALL")).isEqualTo("EZ");
    assertThat(getLastError()).contains("25001");
    assertThat(runQuery("ROLLBACK; EXECUTE kept")).isEqualTo("CTDCZ");
    assertThat(runQuery("DISCARD ALL")).isEqualTo("CZ");
    assertThat(runQuery("EXECUTE kept")).isEqualTo("EZ");
  }

  @Test
  void keepsTheUnnamedStatementAfterDeallocateAll() throws IOException {
    sendParse("DEALLOCATE ALL");
    assertThat(runUnnamed()).isEqualTo("12CZ");
    assertThat(runUnnamed()).isEqualTo("2CZ");
  }

  @Test
  void reportsTheTagOfCloseAll() throws IOException {
    assertThat(runQuery("CLOSE ALL")).isEqualTo("CZ");
    assertThat(getLastTag()).isEqualTo("CLOSE CURSOR ALL");
  }

  private String getLastTag() {
    return new String(lastBodies.get('C'), UTF_8).replace("\0", "");
  }
}
