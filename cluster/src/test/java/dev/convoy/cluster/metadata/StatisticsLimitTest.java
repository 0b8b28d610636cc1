package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.TableStatistics;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StatisticsLimitTest {
  private static final List<Object> BOUNDS = List.of(1L, 5L, 9L);

  @Test
  void dropsSamplesThenHistogramsThenColumns() {
    EncodedStatistics encoded = encodeColumns(100);
    assertThat(encoded.decode().columns())
        .hasSize(100)
        .allMatch(column -> column.sample().length == 0 && column.histogramBounds().equals(BOUNDS));
    assertThat(encoded.reduceDetail().decode().columns())
        .extracting(ColumnStatistics::histogramBounds)
        .isEqualTo(Collections.nCopies(100, List.of(1L, 9L)));
    assertThat(encoded.reduceDetail().reduceDetail().decode())
        .isEqualTo(new TableStatistics(600, List.of()));
  }

  @Test
  void dropsTheNewRowsBeforeTheSamples() {
    List<ColumnStatistics> columns = encodeColumns(30).decode().columns();
    TableStatistics.Analysis analysis =
        new TableStatistics.Analysis(
            500, List.of(7L), 100, new TableStatistics.NewRows(100, columns));
    TableStatistics decoded =
        EncodedStatistics.encode(new TableStatistics(600, columns, analysis)).decode();
    assertThat(decoded.columns()).hasSize(30).allMatch(column -> column.sample().length > 0);
    assertThat(decoded.analysis()).isEqualTo(analysis.withNewRows(TableStatistics.NewRows.NONE));
  }

  @Test
  void boundsWhatAGatewayHoldsOfManyTables() {
    List<Long> tableIds = LongStream.rangeClosed(1, 20).boxed().toList();
    CatalogState catalog = new CatalogState();
    catalog.restoreImage(
        new CatalogState.Image(
            null, 0, 0, 20, Maps.toMap(tableIds, _ -> TableState.EMPTY), List.of()),
        0);
    Map<Long, EncodedStatistics> received = new HashMap<>();
    for (long index : tableIds) {
      catalog.setStatistics(new MetadataCommand.SetStatistics(index, 0, encodeColumns(30)), index);
      received.putAll(catalog.createUpdate(index - 1, 0).statistics());
    }
    assertThat(received.values().stream().mapToInt(EncodedStatistics::getByteCount).sum())
        .isBetween(28 << 20, 32 << 20);
    assertThat(received.values())
        .hasSize(20)
        .allMatch(table -> table.decode().columns().size() == 30);
    assertThat(catalog.listStaleTables()).isEmpty();
  }

  private static EncodedStatistics encodeColumns(int columnCount) {
    return EncodedStatistics.encode(
        new TableStatistics(
            600,
            Stream.generate(
                    () ->
                        new ColumnStatistics(9, 0, 8, BOUNDS, List.of(), false, new byte[100_000]))
                .limit(columnCount)
                .toList()));
  }
}
