package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.TableStatistics.NewRows;
import dev.convoy.storage.statistics.StatisticsRefresh;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Refreshes the statistics of an analyzed table while rows arrive and are compacted. */
final class NewRowStatisticsTest {
  private static final int ANALYZED_ROW_COUNT = 300_000;
  private static final int BATCH_ROW_COUNT = 5000;
  private static final long NEW_KEY = 1_000_000;

  private final TableDescriptor table =
      createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.BIGINT);
  private final Random random = new Random(1);
  private TestShard shard;
  private TableStatistics published;
  private long firstSegmentId;
  private int rowCount;

  @BeforeEach
  void analyzeTable(@TempDir Path directory) {
    shard = new TestShard(directory);
    insertRows(ANALYZED_ROW_COUNT, this::drawZipfKey);
    TableSummary summary = shard.store.summarizeTable(table, SummaryScope.WHOLE_TABLE);
    firstSegmentId = summary.nextSegmentId();
    published =
        new TableStatistics(
            rowCount,
            TableSummary.merge(table, List.of(summary)).columns(),
            new TableStatistics.Analysis(rowCount, List.of(firstSegmentId), 0, NewRows.NONE));
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void summarizesAllNewRowsAndFewOthers() {
    assertThat(summarizeNewRows().rowCount()).isZero();
    for (int batch = 1; batch <= 4; batch++) {
      insertRows(BATCH_ROW_COUNT, this::drawZipfKey);
      NewRows rows = summarizeNewRows();
      assertThat(rows.rowCount())
          .isBetween(1.0 * batch * BATCH_ROW_COUNT, ANALYZED_ROW_COUNT / 3.0);
      assertThat(rows.columns().getFirst().histogramBounds()).endsWith(rowCount - 1L);
    }
  }

  @Test
  void publishesLogarithmicallyOftenWhileTheDistributionStays() {
    int publicationCount = 0;
    for (int batch = 0; batch < 64; batch++) {
      insertRows(BATCH_ROW_COUNT, this::drawZipfKey);
      publicationCount += refreshStatistics() ? 1 : 0;
    }
    assertThat(publicationCount).isBetween(4, 8);
  }

  @Test
  void publishesAKeyAsSoonAsItIsFrequent() {
    insertRows(8 * BATCH_ROW_COUNT, this::drawZipfKey);
    assertThat(refreshStatistics()).isTrue();
    insertRows(BATCH_ROW_COUNT, this::drawZipfKey);
    assertThat(refreshStatistics()).isFalse();

    insertRows(BATCH_ROW_COUNT, () -> NEW_KEY);

    assertThat(refreshStatistics()).isTrue();
    assertThat(published.columns().getLast().estimateFraction(NEW_KEY) * rowCount)
        .isBetween(0.8 * BATCH_ROW_COUNT, 1.2 * BATCH_ROW_COUNT);
  }

  private long drawZipfKey() {
    return (long) Math.pow(5000, random.nextDouble());
  }

  private void insertRows(int count, LongSupplier keys) {
    shard.write(
        table,
        createRows(rowCount, rowCount + count, id -> createRow((long) id, keys.getAsLong())));
    shard.setHorizon(shard.version);
    shard.compactFully();
    rowCount += count;
  }

  private NewRows summarizeNewRows() {
    TableStatistics merged =
        TableSummary.merge(
            table,
            List.of(
                shard.store.summarizeTable(table, SummaryScope.selectNewRows(firstSegmentId, 1))));
    return new NewRows(merged.rowCount(), merged.columns());
  }

  private boolean refreshStatistics() {
    StatisticsRefresh refresh =
        new StatisticsRefresh(published, summarizeNewRows(), rowCount - ANALYZED_ROW_COUNT);
    boolean isSignificant = refresh.isSignificant();
    if (isSignificant) {
      published = refresh.createStatistics(rowCount);
    }
    return isSignificant;
  }
}
