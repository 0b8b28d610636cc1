package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A FETCH that Execute has suspended owns its rows, whatever then happens to the cursor. */
final class SuspendedFetchTest extends WireProtocolFixture {
  private static final int FETCHED_ROW_COUNT = 7000;

  @BeforeEach
  void suspendFetch() throws IOException {
    assertThat(runQuery("BEGIN; DECLARE ids CURSOR FOR SELECT generate_series(1, 9000)"))
        .isEqualTo("CCZ");
    sendParse("FETCH " + FETCHED_ROW_COUNT + " FROM ids");
    sendMessage('B', "page\0" + "\0".repeat(7));
    sendMessage('E', "page\0\0\0\0\1");
    assertThat(synchronize()).isEqualTo("12DsZ");
  }

  @Test
  void keepsItsRowsAfterAnotherFetch() throws IOException {
    assertCursorFollowsFetchedRows();
    assertReturnsRemainingRows();
  }

  @Test
  void keepsItsRowsAfterCloseStatement() throws IOException {
    assertThat(runQuery("CLOSE ids")).isEqualTo("CZ");
    assertReturnsRemainingRows();
  }

  @Test
  void keepsItsRowsAfterCloseMessage() throws IOException {
    sendMessage('C', "Pids\0");
    assertThat(synchronize()).isEqualTo("3Z");
    assertReturnsRemainingRows();
  }

  @Test
  void advancesTheCursorIfItIsAbandoned() throws IOException {
    sendMessage('C', "Ppage\0");
    assertThat(synchronize()).isEqualTo("3Z");
    assertCursorFollowsFetchedRows();
  }

  private void assertCursorFollowsFetchedRows() throws IOException {
    assertThat(runQuery("FETCH ids")).isEqualTo("TDCZ");
    assertThat(getLastValue()).isEqualTo(Integer.toString(FETCHED_ROW_COUNT + 1));
  }

  private void assertReturnsRemainingRows() throws IOException {
    sendMessage('E', "page\0\0\0\0\0");
    sendMessage('S', "");
    for (int id = 2; id <= FETCHED_ROW_COUNT; id++) {
      assertThat(readMessage()).isEqualTo('D');
      assertThat(getLastValue()).isEqualTo(Integer.toString(id));
    }
    assertThat(readTranscript()).isEqualTo("CZ");
  }
}
