package dev.convoy.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.activity.SessionMemoryPool;
import dev.convoy.types.vector.Batch;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TemporaryTablesTest {
  @Test
  void refusesOnlyTheRowsThatACommitWithAnUnknownOutcomeChanged(@TempDir Path directory) {
    SessionMemoryPool pool =
        new SessionMemoryPool(new NodeResources(1, 1 << 26, directory, 0).openQuery(1 << 24));
    TemporaryTables tables = new TemporaryTables("pg_temp_1_0", new SessionMemory(pool));
    List<TableDescriptor> descriptors =
        LongStream.rangeClosed(1, 3)
            .mapToObj(
                id ->
                    new TableDescriptor(
                        id,
                        "pg_temp_1_0",
                        "t" + id,
                        List.of(),
                        TableDistribution.REPLICATED,
                        -1,
                        List.of(),
                        List.of()))
            .toList();
    descriptors.forEach(tables::clearTable);
    tables.finishCommit();
    assertThat(tables.trySetResidentRows(tables.getResidentRows().withRows(2, new Batch(1))))
        .isTrue();
    tables.removeTable(descriptors.getLast());

    tables.failCommit();
    tables.discardChanges();

    assertThat(tables.getResidentRows().getRows(descriptors.getFirst()).getRowCount()).isZero();
    for (TableDescriptor changed : descriptors.subList(1, 3)) {
      assertThatThrownBy(() -> tables.getResidentRows().getRows(changed))
          .hasMessageContaining("unknown outcome");
    }
  }
}
