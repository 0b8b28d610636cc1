package dev.convoy.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetFileTest {
  private static final int ROW_COUNT = 2_000_000;

  @Test
  void neverTakesAnInterruptForTheEndOfTheFile(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("orders.parquet");
    try (SqlClient duckdb = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"))) {
      duckdb.execute("COPY (SELECT range AS id FROM range(%d)) TO '%s'".formatted(ROW_COUNT, path));
    }
    AtomicLong rowCount = new AtomicLong();
    OutputStream interruptingOutput =
        new OutputStream() {
          @Override
          public void write(int value) {
            if (value == '\n' && rowCount.incrementAndGet() == 1) {
              Thread.currentThread().interrupt();
            }
          }
        };
    List<TableColumn> columns = List.of(new TableColumn("id", "bigint"));
    CopyRowWriter writer = new CopyRowWriter(interruptingOutput, columns);
    try {
      new ParquetFile(path, new ValueOptions()).writeRows(columns, writer, new ProgressBar(1));
      writer.flush();
      assertThat(rowCount).hasValue(ROW_COUNT);
    } catch (IOException failure) {
      assertThat(failure).hasMessageContaining("the file declares " + ROW_COUNT);
    } finally {
      var _ = Thread.interrupted();
    }
  }
}
