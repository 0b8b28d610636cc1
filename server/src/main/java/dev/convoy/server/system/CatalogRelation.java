package dev.convoy.server.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view, an index, or the index that stands for a primary key.
 *
 * @param kind the value of {@code pg_class.relkind}
 * @param table the table itself, or the one that an index belongs to; null for a view
 * @param tableOid the OID of {@code table}
 * @param index null unless CREATE INDEX has created the relation
 */
record CatalogRelation(
    long oid,
    String schema,
    String name,
    String kind,
    @Nullable TableDescriptor table,
    long tableOid,
    Supplier<List<ColumnDescriptor>> columns,
    @Nullable String definition,
    double rowCount,
    @Nullable IndexDescriptor index) {
  private static final int FIRST_USER_OID = 16_384;

  CatalogRelation(
      long oid,
      String schema,
      String name,
      String kind,
      @Nullable TableDescriptor table,
      long tableOid,
      Supplier<List<ColumnDescriptor>> columns,
      @Nullable String definition,
      double rowCount) {
    this(oid, schema, name, kind, table, tableOid, columns, definition, rowCount, null);
  }

  /** Returns the user's relations and the system's. The columns of system views are left out. */
  static List<CatalogRelation> listAll(SystemContext context) {
    Catalog catalog = context.getCatalog();
    Set<Long> usedOids = new HashSet<>();
    List<CatalogRelation> relations = new ArrayList<>();
    for (TableDescriptor table :
        Stream.concat(SystemCatalog.getSystemTables().stream(), catalog.getTables().stream())
            .toList()) {
      long oid = allocateOid(table.schema() + "." + table.name(), usedOids);
      boolean isStored = table.distribution() != TableDistribution.VIRTUAL;
      relations.add(
          new CatalogRelation(
              oid,
              table.schema(),
              table.name(),
              isStored ? "r" : "v",
              isStored ? table : null,
              oid,
              table::columns,
              null,
              isStored ? catalog.getStatistics(table.tableId()).rowCount() : -1));
      for (IndexDescriptor index : catalog.getIndexes(table.tableId())) {
        String name = index.storage().name();
        relations.add(
            new CatalogRelation(
                allocateOid(table.schema() + "." + name, usedOids),
                table.schema(),
                name,
                "i",
                table,
                oid,
                index.storage()::columns,
                SchemaFormatter.formatCreateIndex(table, index),
                catalog.getStatistics(index.getIndexId()).rowCount(),
                index));
      }
      if (!table.primaryKey().isEmpty()) {
        String name = table.name() + "_pkey";
        String definition =
            "CREATE UNIQUE INDEX %s ON public.%s USING btree (%s)"
                .formatted(
                    SchemaFormatter.quoteName(name),
                    SchemaFormatter.quoteName(table.name()),
                    SchemaFormatter.joinColumnNames(table, table.primaryKey()));
        relations.add(
            new CatalogRelation(
                allocateOid(name, usedOids),
                table.schema(),
                name,
                "i",
                table,
                oid,
                () -> table.primaryKey().stream().map(table.columns()::get).toList(),
                definition,
                -1));
      }
    }
    for (ViewDescriptor view : SystemCatalog.getSystemViews()) {
      relations.add(describeView(view, List::of, usedOids));
    }
    for (ViewDescriptor view : catalog.getViews()) {
      relations.add(describeView(view, () -> bindViewColumns(view, context), usedOids));
    }
    return relations;
  }

  /**
   * Returns the object whose owner and privileges apply; nothing for a system or temporary
   * relation.
   */
  Optional<Securable> findSecurable() {
    return schema.equals(Securable.SCHEMA.name())
        ? Optional.of(Securable.ofRelation(table == null ? name : table.name()))
        : Optional.empty();
  }

  private static CatalogRelation describeView(
      ViewDescriptor view, Supplier<List<ColumnDescriptor>> columns, Set<Long> usedOids) {
    return new CatalogRelation(
        allocateOid(view.schema() + "." + view.name(), usedOids),
        view.schema(),
        view.name(),
        "v",
        null,
        0,
        columns,
        view.querySql(),
        -1);
  }

  /**
   * Derives a 31-bit OID from a name, so that it is the same in every statement and on every node.
   */
  static long allocateOid(String name, Set<Long> usedOids) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    long oid = FIRST_USER_OID + (checksum.getValue() >> 2);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }

  /** An invalid view has no columns, so that it does not fail the queries about other relations. */
  private static List<ColumnDescriptor> bindViewColumns(
      ViewDescriptor view, SystemContext context) {
    List<SqlType> types = context.getStoredViews().findColumnTypes(view).orElse(List.of());
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                new ColumnDescriptor(view.columnNames().get(index), types.get(index), true, null))
        .toList();
  }
}
