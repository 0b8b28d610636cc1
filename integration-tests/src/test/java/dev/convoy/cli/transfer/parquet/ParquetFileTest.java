package dev.convoy.cli.transfer.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.transfer.client.ProgressBar;
import dev.convoy.cli.transfer.table.CopyRowWriter;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.ValueOptions;
import dev.convoy.testing.SqlClient;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetFileTest {
  /** The reader also ends early, and without an error, if its thread is interrupted. */
  @Test
  void failsIfTheReaderEndsBeforeTheDeclaredRowCount(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("orders.parquet");
    try (SqlClient duckdb = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"))) {
      duckdb.execute("COPY (SELECT range AS id FROM range(30)) TO '%s'".formatted(path));
    }
    // In Thrift's compact encoding: the footer's num_rows, doubled, and the start of its row
    // groups.
    String content = Files.readString(path, ISO_8859_1);
    Files.writeString(path, content.replace("\u0016<\u0019", "\u0016>\u0019"), ISO_8859_1);
    List<TableColumn> columns = List.of(new TableColumn("id", "bigint"));
    CopyRowWriter writer = new CopyRowWriter(OutputStream.nullOutputStream(), columns);
    assertThatThrownBy(
            () ->
                new ParquetFile(path, new ValueOptions())
                    .writeRows(columns, writer, new ProgressBar(1)))
        .hasMessage("30 rows were read, but the file declares 31");
  }
}
