package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What takes place at Bind, and what at Execute. The replies are those of PostgreSQL 15. */
final class BindMessageTest extends WireProtocolFixture {
  @Test
  void callsSetConfigOnlyAtExecute() throws IOException {
    sendParse("SELECT set_config('bind.value', 'set', false)");
    sendMessage('B', "\0".repeat(8));
    assertThat(synchronize()).isEqualTo("12Z");
    assertThat(runQuery("SELECT coalesce(current_setting('bind.value', true), 'unset')"))
        .isEqualTo("TDCZ");
    assertThat(getLastValue()).isEqualTo("unset");
  }

  @Test
  void readsNowAsTheStartOfTheImplicitTransaction() throws IOException {
    // 1184, the OID of timestamptz, is 0x04A0.
    sendMessage('P', "\0SELECT $1 = now()\0\0\1\0\0\4" + (char) 0xA0);
    assertThat(runUnnamed("now")).isEqualTo("12DCZ");
    assertThat(getLastValue()).isEqualTo("t");
  }

  @Test
  void readsAnUntypedTimeInTheZoneOfBind() throws IOException {
    assertThat(
            runQuery(
                "CREATE TEMPORARY TABLE instants (value timestamptz); SET TIME ZONE 'Asia/Dubai'; BEGIN"))
        .matches("C+S?Z");
    sendParse("INSERT INTO instants VALUES ($1)");
    sendMessage('B', "write\0\0\0\0\0\1\0\0\0\12" + "2026-03-01\0\0");
    assertThat(synchronize()).isEqualTo("12Z");
    assertThat(runQuery("SET TIME ZONE 'UTC'")).isEqualTo("CSZ");
    sendMessage('E', "write\0\0\0\0\0");
    assertThat(synchronize()).isEqualTo("CZ");
    assertThat(runQuery("TABLE instants")).isEqualTo("TDCZ");
    assertThat(getLastValue()).isEqualTo("2026-02-28 20:00:00+00");
  }
}
