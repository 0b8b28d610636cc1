package dev.convoy.cli.transfer.dump;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.transfer.table.TableColumn;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SuppliedColumnsTest {
  private final SuppliedColumns columns =
      new SuppliedColumns(
          Stream.of("id", "Note", "source").map(name -> new TableColumn(name, "text")).toList());

  @Test
  void acceptsEachSpellingOfTheSameColumns() throws SQLException {
    columns.checkInsert("INSERT INTO t VALUES (1, 'DEFAULT'), (2, NULL)");
    columns.checkInsert("INSERT INTO t (\"Note\", ID) VALUES ('a,b', 3) ON CONFLICT DO NOTHING");
    columns.checkInsert("INSERT INTO t VALUES (4, ')', DEFAULT)");
    assertThat(columns.getNames()).containsExactly("id", "Note");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(2)", "(2, 'b'), (3, DEFAULT)", "(2, 'b', 'c')"})
  void refusesRowsWithOtherColumns(String rows) throws SQLException {
    columns.checkInsert("INSERT INTO t VALUES (1, 'a')");
    assertThatThrownBy(() -> columns.checkInsert("INSERT INTO t VALUES " + rows))
        .hasMessageContaining("the same columns");
  }
}
