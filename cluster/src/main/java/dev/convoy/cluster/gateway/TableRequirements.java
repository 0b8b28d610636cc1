package dev.convoy.cluster.gateway;

import com.google.common.collect.Maps;
import dev.convoy.cluster.metadata.CommitRequest.RequiredTable;
import dev.convoy.cluster.schema.Schema;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The committed tables that a transaction has written, or whose rows it has copied into another
 * table. Of a write and the replacement of its table by a copy, the second commit must fail.
 */
final class TableRequirements {
  private final Map<Long, RequiredTable> writtenTables = new ConcurrentHashMap<>();
  private final Map<Long, RequiredTable> copiedTables = new ConcurrentHashMap<>();

  /** The version at which the client first read each table, by id. No rollback undoes a read. */
  private final Map<Long, Long> readVersions;

  /** The entries of {@link #readVersions} after which another table got rows. */
  private final Map<Long, Long> copiedReadVersions = new ConcurrentHashMap<>();

  TableRequirements() {
    this(new ConcurrentHashMap<>());
  }

  private TableRequirements(Map<Long, Long> readVersions) {
    this.readVersions = readVersions;
  }

  void recordRead(long tableId, long snapshotVersion) {
    readVersions.putIfAbsent(tableId, snapshotVersion);
  }

  void recordInsert(long tableId) {
    copiedReadVersions.putAll(Maps.filterKeys(readVersions, sourceId -> sourceId != tableId));
  }

  void recordWrite(TableDescriptor table) {
    writtenTables.putIfAbsent(table.tableId(), RequiredTable.of(table, Long.MAX_VALUE));
  }

  void recordCopy(TableDescriptor table, long snapshotVersion) {
    copiedTables.putIfAbsent(table.tableId(), RequiredTable.of(table, snapshotVersion));
  }

  /** Throws 40001 if {@code committedSchema} has dropped or replaced a written table. */
  void checkWrittenTables(Schema committedSchema) {
    for (RequiredTable table : writtenTables.values()) {
      if (isDroppedOrReplaced(table, committedSchema)) {
        throw Schema.createConcurrentChangeFailure(table.name().name());
      }
    }
  }

  /** {@code changedSchema} includes the transaction's own changes. */
  List<RequiredTable> listRequirements(Schema committedSchema, Schema changedSchema) {
    Stream<RequiredTable> clientCopies =
        copiedReadVersions.entrySet().stream()
            .flatMap(
                read ->
                    committedSchema
                        .findTable(read.getKey())
                        .map(table -> RequiredTable.of(table, read.getValue()))
                        .stream());
    return Stream.concat(
            writtenTables.values().stream(),
            Stream.concat(copiedTables.values().stream(), clientCopies)
                .filter(table -> isDroppedOrReplaced(table, changedSchema)))
        .toList();
  }

  /** Returns the number of entries that {@link #createCopy} copies. */
  int countEntries() {
    return writtenTables.size() + copiedTables.size() + copiedReadVersions.size();
  }

  TableRequirements createCopy() {
    TableRequirements copy = new TableRequirements(readVersions);
    copy.copiedReadVersions.putAll(copiedReadVersions);
    copy.writtenTables.putAll(writtenTables);
    copy.copiedTables.putAll(copiedTables);
    return copy;
  }

  private static boolean isDroppedOrReplaced(RequiredTable table, Schema schema) {
    return schema.findTable(table.tableId()).isEmpty() || table.isReplacedIn(schema);
  }
}
