package dev.convoy.server.system;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.local.ResidentRows;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.vector.Batch;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A snapshot's catalog, extended by the system tables. Their ids are negative. */
public final class SystemCatalog implements Catalog {
  private static final List<VirtualTable<?>> TABLES =
      Stream.of(
              StatementTables.createTables(),
              ConvoyTables.createTables(),
              PostgresTables.createTables(),
              RelationTables.createTables(),
              AttributeTables.createTables(),
              TypeTables.createTables(),
              DependencyTables.createTables(),
              AccessTables.createTables())
          .flatMap(List::stream)
          .toList();
  private static final Map<List<String>, ViewDescriptor> VIEWS =
      SystemScripts.readViews().stream()
          .collect(
              Collectors.toUnmodifiableMap(
                  view -> List.of(view.schema(), view.name()), view -> view));
  private static final Map<List<String>, TableDescriptor> DESCRIPTORS =
      IntStream.range(0, TABLES.size())
          .mapToObj(index -> TABLES.get(index).createDescriptor(-1L - index))
          .collect(
              Collectors.toUnmodifiableMap(
                  table -> List.of(table.schema(), table.name()), table -> table));
  private static final TableStatistics STATISTICS = new TableStatistics(100, List.of());

  private final Catalog userCatalog;
  private final String temporarySchema;
  private final ResidentRows residentRows;

  /** Of the temporary tables, only those in {@code temporarySchema} are visible. */
  public SystemCatalog(Catalog userCatalog, String temporarySchema) {
    this(userCatalog, temporarySchema, ResidentRows.EMPTY);
  }

  public SystemCatalog(Catalog userCatalog, String temporarySchema, ResidentRows residentRows) {
    this.residentRows = residentRows;
    this.userCatalog = userCatalog;
    this.temporarySchema = temporarySchema;
  }

  static List<ViewDescriptor> getSystemViews() {
    return VIEWS.values().stream().sorted(Comparator.comparing(ViewDescriptor::name)).toList();
  }

  static List<TableDescriptor> getSystemTables() {
    return DESCRIPTORS.values().stream()
        .sorted(Comparator.comparingLong(TableDescriptor::tableId))
        .toList();
  }

  /** Returns all rows of the system table {@code table}. */
  public static Batch readTable(TableDescriptor table, SystemContext context) {
    return TABLES.get((int) (-1 - table.tableId())).readRows(context);
  }

  @Override
  public String resolveSchema(String name) {
    return name.equals(QualifiedName.TEMPORARY_SCHEMA) ? temporarySchema : name;
  }

  private boolean isVisible(TableDescriptor table) {
    return isVisible(table.schema());
  }

  private boolean isVisible(String schema) {
    return !TemporarySchema.isTemporary(schema) || schema.equals(temporarySchema);
  }

  @Override
  public Optional<TableDescriptor> findTable(String schema, String name) {
    return userCatalog
        .findTable(resolveSchema(schema), name)
        .filter(this::isVisible)
        .or(() -> Optional.ofNullable(DESCRIPTORS.get(List.of(schema, name))));
  }

  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    return userCatalog
        .findView(schema, name)
        .or(() -> Optional.ofNullable(VIEWS.get(List.of(schema, name))))
        .or(
            () ->
                findSequence(schema, name)
                    .filter(sequence -> isVisible(sequence.schema()))
                    .map(SystemCatalog::createPositionView));
  }

  /** A query reads a sequence as a view with one row. */
  private static ViewDescriptor createPositionView(RelationDescriptor sequence) {
    return new ViewDescriptor(
        sequence.schema(),
        sequence.name(),
        sequence.columnNames(),
        "SELECT convoy_call_sequence('last_value', %1$s), 0::bigint, convoy_call_sequence('last_called_value', %1$s) IS NOT NULL"
            .formatted(
                SchemaFormatter.quoteLiteral(
                    ObjectKeys.formatName(sequence.schema(), sequence.name()))));
  }

  @Override
  public Optional<RelationDescriptor> findRelation(String schema, String name) {
    return userCatalog.findRelation(resolveSchema(schema), name);
  }

  @Override
  public Optional<RelationDescriptor> findRelation(long relationId) {
    return userCatalog.findRelation(relationId);
  }

  @Override
  public boolean isConverted(long relationId) {
    return userCatalog.isConverted(relationId);
  }

  @Override
  public List<Long> listDependentIds(long relationId) {
    return userCatalog.listDependentIds(relationId);
  }

  @Override
  public Optional<IndexDescriptor> findIndex(String schema, String name) {
    return userCatalog
        .findIndex(resolveSchema(schema), name)
        .filter(_ -> isVisible(resolveSchema(schema)));
  }

  @Override
  public List<RelationDescriptor> listMembers(String schema) {
    return userCatalog.listMembers(schema);
  }

  @Override
  public List<TableDescriptor> getTables() {
    return userCatalog.getTables().stream().filter(this::isVisible).toList();
  }

  @Override
  public Optional<TableDescriptor> findTableById(long tableId) {
    return userCatalog.findTableById(tableId);
  }

  @Override
  public List<TableDescriptor> listTables(String schemaName) {
    return userCatalog.listTables(schemaName);
  }

  @Override
  public List<TableDescriptor> listTablesWithPrimaryKey(String schemaName, String keyName) {
    return userCatalog.listTablesWithPrimaryKey(schemaName, keyName);
  }

  @Override
  public List<ViewDescriptor> getViews() {
    return userCatalog.getViews();
  }

  @Override
  public List<IndexDescriptor> getIndexes(long tableId) {
    return userCatalog.getIndexes(tableId);
  }

  @Override
  public TableDescriptor getScannedTable(TableDescriptor table) {
    return residentRows.contains(table.tableId()) ? ResidentRows.createVirtualTable(table) : table;
  }

  @Override
  public TableStatistics getStatistics(long tableId) {
    Batch rows = residentRows.rowsByTableId().get(tableId);
    if (rows != null) {
      return new TableStatistics(rows.getRowCount(), List.of());
    }
    return tableId < 0 ? STATISTICS : userCatalog.getStatistics(tableId);
  }

  @Override
  public List<RelationDescriptor.Sequence> listOwnedSequences(long relationId) {
    return userCatalog.listOwnedSequences(relationId);
  }

  @Override
  public List<RelationDescriptor.Table> listTablesWithDefault(RelationDescriptor sequence) {
    return userCatalog.listTablesWithDefault(sequence);
  }

  @Override
  public List<FunctionDescriptor> listFunctions(String name) {
    return userCatalog.listFunctions(name);
  }

  @Override
  public List<FunctionDescriptor> listFunctions(String schema, String name) {
    return userCatalog.listFunctions(schema, name);
  }

  @Override
  public List<Long> listReferencingIds(long relationId) {
    return userCatalog.listReferencingIds(relationId);
  }

  @Override
  public DefaultCollation getDefaultCollation() {
    return userCatalog.getDefaultCollation();
  }
}
