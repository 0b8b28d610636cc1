package dev.convoy.bench.freight;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DecisiveShipmentsTest {
  // So sparse that many customers and routes have their only earlier shipment long ago, or none.
  private static final DataSet DATA = new DataSet(200, 200_000, 1, 256);

  @Test
  void givesTheAnswersOfTheWholeHistory(@TempDir Path directory) throws Exception {
    try (Reference whole = new Reference(directory);
        Reference reduced = new Reference(directory)) {
      whole.loadDays(DATA, DATA.getFirstDay(), DataSet.LAST_DAY + 1, DataSet.LAST_DAY);
      QuestionsCommand.loadReference(reduced, DATA);
      assertThat(reduced.queryRows("SELECT count(*) < 200 * 200000 / 256 / 2 FROM shipments"))
          .isEqualTo("true;");
      for (String name : QuestionsCommand.NAMES) {
        String sql = QuestionsCommand.readSql(name);
        assertThat(reduced.queryRows(sql)).as(name).isNotEmpty().isEqualTo(whole.queryRows(sql));
      }
    }
  }
}
