package dev.convoy.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** The rare forms of COPY's input are stored as in PostgreSQL 15, or refused. */
final class CopyInputTest {
  @Test
  void takesABlankFirstLineAsTheHeader() throws Exception {
    assertThat(loadRows("FORMAT csv, HEADER", "\nOslo,NO\nBern,CH\n"))
        .containsExactly("Bern|CH", "Oslo|NO");
  }

  @Test
  void skipsABlankLineBeforeTheColumnNames() throws Exception {
    assertThat(loadRows("FORMAT csv, HEADER", "\nCity,Country\nBern,CH\n"))
        .containsExactly("Bern|CH");
  }

  @Test
  void readsEscapesAsUtf8InAnyEncoding() throws Exception {
    assertThat(loadRows("ENCODING 'LATIN1'", "K\\xc3\\xb6ln\tÖ\n")).containsExactly("Köln|Ö");
  }

  @Test
  void refusesAByteThatTheEncodingLacks() {
    assertThatThrownBy(
            () -> loadRows("ENCODING 'WIN1252'", "Oslo\tNO\nBern\t" + (char) 0x9D + "\n"))
        .hasFieldOrPropertyWithValue("SQLState", "22P05")
        .hasMessageContainingAll("0x9d", "line 2");
  }

  @Test
  void endsAtAMarkerAfterAValue() throws Exception {
    assertThat(loadRows("FORMAT text", "Oslo\tNO\\\\.\nBern\tCH\\.\n"))
        .containsExactly("Bern|CH", "Oslo|NO\\.");
    assertThatThrownBy(() -> loadRows("FORMAT text", "St\\. Gallen\tCH\n"))
        .hasFieldOrPropertyWithValue("SQLState", "22P04");
  }

  /** Each character of {@code input} is one byte. */
  private static List<String> loadRows(String options, String input)
      throws SQLException, IOException {
    try (Connection connection = TestCluster.getShared().connect(1)) {
      SqlClient client = new SqlClient(connection);
      client.execute("CREATE TEMPORARY TABLE cities (city text, country text)");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY cities FROM STDIN (" + options + ")",
              new ByteArrayInputStream(input.getBytes(ISO_8859_1)));
      return client.queryRows("SELECT * FROM cities ORDER BY city");
    }
  }
}
