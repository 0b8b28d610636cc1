package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.BYTE_CHAR;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NAME;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.REAL;
import static dev.convoy.types.SqlType.SMALLINT;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.server.system.CatalogRelation.Index;
import dev.convoy.server.system.CatalogRelation.SystemRelation;
import dev.convoy.server.system.CatalogRelation.Table;
import dev.convoy.server.system.CatalogRelation.View;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.StringFunctions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables {@code pg_class} and {@code pg_index}. The columns reldefinition and relisaccessible
 * are Convoy's own.
 */
final class RelationTables {
  // These OIDs also appear in views.sql.
  static final int BTREE_OID = 403;
  private static final Map<String, Integer> ACCESS_METHOD_OIDS =
      Map.of("r", 2, "m", 2, "i", BTREE_OID, "v", 0, "S", 0);

  private static final int PAGE_BYTES = 8192;
  private static final String SCHEMA = "pg_catalog";
  private static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);

  private RelationTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createClassTable(),
        createIndexTable(),
        CommentTable.createTable(),
        CatalogConstraint.createTable(),
        createSequenceTable());
  }

  private static VirtualTable<CatalogRelation> createClassTable() {
    return new VirtualTable<CatalogRelation>(SCHEMA, "pg_class", CatalogRelation::listAll)
        .addColumn("oid", OID, CatalogRelation::oid)
        .addColumn("relname", NAME, CatalogRelation::name)
        .addColumn("relnamespace", OID, relation -> relation.schema().oid())
        .addColumn("relkind", BYTE_CHAR, CatalogRelation::kind)
        .addColumn("relam", OID, relation -> ACCESS_METHOD_OIDS.get(relation.kind()))
        .addContextColumn(
            "reltuples",
            REAL,
            context -> relation -> (double) (float) estimateRowCount(context, relation))
        .addColumn(
            "relhasindex", BOOLEAN, relation -> relation instanceof Table table && table.hasIndex())
        .addColumn(
            "reloptions",
            TEXT_ARRAY,
            relation ->
                relation instanceof Table table
                    ? listOptions(table.getDescriptor())
                    : relation instanceof CatalogRelation.View view
                            && view.relation().descriptor().isSecurityBarrier()
                        ? List.of("security_barrier=true")
                        : null)
        .addContextColumn(
            "reldefinition", TEXT, context -> relation -> formatDefinition(context, relation))
        .addContextColumn("relowner", OID, AccessTables::createOwnerGetter)
        .addContextColumn("relacl", TEXT_ARRAY, AccessTables::createListGetter)
        .addContextColumn("relisaccessible", BOOLEAN, AccessTables::createAccessibilityGetter)
        .addColumn(
            "reltype",
            OID,
            relation ->
                relation.kind().matches("[iS]")
                    ? 0
                    : relation.getDependentOid(OidAllocator.ROW_TYPE_OFFSET))
        .addConstants("reloftype", OID, 0)
        .addColumn("relfilenode", OID, relation -> relation.kind().equals("v") ? 0 : relation.oid())
        .addConstants("reltablespace reltoastrelid", OID, 0)
        .addContextColumn(
            "relpages", INTEGER, context -> relation -> estimatePageCount(context, relation))
        .addColumn(
            "relchecks",
            SMALLINT,
            relation ->
                relation instanceof Table table
                    ? table.relation().listConstraints(TableConstraint.Check.class).size()
                    : 0)
        .addConstants("relisshared", BOOLEAN, false)
        .addColumn("relhasrules", BOOLEAN, relation -> relation.kind().matches("[vm]"))
        .addConstants("relhastriggers relhassubclass", BOOLEAN, false)
        .addColumn(
            "relrowsecurity",
            BOOLEAN,
            relation ->
                relation instanceof Table table && RowSecurity.of(table.relation()).isEnabled())
        .addColumn(
            "relforcerowsecurity",
            BOOLEAN,
            relation ->
                relation instanceof Table table && RowSecurity.of(table.relation()).isForced())
        .addConstants("relispartition", BOOLEAN, false)
        .addColumn(
            "relispopulated",
            BOOLEAN,
            relation -> !(relation instanceof Table table) || table.relation().isPopulated())
        .addColumn(
            "relpersistence",
            BYTE_CHAR,
            relation -> relation.schema().equals(CatalogSchema.PG_TEMP) ? "t" : "p")
        .addColumn("relreplident", BYTE_CHAR, relation -> relation instanceof Table ? "d" : "n")
        .addConstants("relpartbound", TEXT, null);
  }

  /** Returns -1 if there is no estimate. */
  static double estimateRowCount(SystemContext context, CatalogRelation relation) {
    return findStatistics(context.getCatalog(), relation)
        .map(TableStatistics::rowCount)
        .orElse(-1.0);
  }

  /** Returns about how many of PostgreSQL's pages the uncompressed values would fill. */
  private static int estimatePageCount(SystemContext context, CatalogRelation relation) {
    double byteCount =
        findStatistics(context.getCatalog(), relation)
            .map(
                statistics ->
                    statistics.rowCount()
                        * statistics.columns().stream()
                            .mapToDouble(ColumnStatistics::averageByteCount)
                            .sum())
            .orElse(0.0);
    return (int) Math.ceil(byteCount / PAGE_BYTES);
  }

  /** The index of a primary key is the table itself. */
  private static Optional<TableStatistics> findStatistics(
      Catalog catalog, CatalogRelation relation) {
    TableStatistics statistics =
        switch (relation) {
          case Table table -> catalog.getStatistics(table.getDescriptor().tableId());
          case Index(_, Table table, IndexDescriptor index) ->
              catalog.getStatistics(
                  index == null ? table.getDescriptor().tableId() : index.getIndexId());
          case View _, SystemRelation _, CatalogRelation.Sequence _ -> TableStatistics.UNKNOWN;
        };
    return statistics.equals(TableStatistics.UNKNOWN) ? Optional.empty() : Optional.of(statistics);
  }

  private static @Nullable String formatDefinition(
      SystemContext context, CatalogRelation relation) {
    return switch (relation) {
      case CatalogRelation.UserRelation user ->
          user.relation()
              .findQuery()
              .map(view -> context.getStoredViews().formatQuery(view, context.getSearchPath()))
              .orElse(null);
      case Index index ->
          SchemaFormatter.formatCreateIndex(
              index.table().getDescriptor(), index.descriptor(), StringFunctions::quoteIdentifier);
      case SystemRelation system -> system.definition();
    };
  }

  private static List<String> listOptions(TableDescriptor table) {
    return SchemaFormatter.getOptions(table).entrySet().stream()
        .map(option -> option.getKey() + "=" + option.getValue())
        .toList();
  }

  private static VirtualTable<Index> createIndexTable() {
    return new VirtualTable<>(
            SCHEMA, "pg_index", context -> CatalogRelation.listAll(context, Index.class))
        .addColumn("indexrelid", OID, Index::oid)
        .addColumn("indrelid", OID, index -> index.table().oid())
        .addColumn("indnatts", SMALLINT, index -> index.getOrdinals().size())
        .addColumn("indnkeyatts", SMALLINT, Index::getKeyCount)
        .addColumn(
            "indkey", SqlType.INT2VECTOR, index -> index.table().getColumnIds(index.getOrdinals()))
        .addColumn("indoption", SqlType.INT2VECTOR, index -> mapKeyTypes(index, _ -> 0))
        .addColumn(
            "indclass",
            SqlType.OIDVECTOR,
            index -> mapKeyTypes(index, TypeTables::getOperatorClassOid))
        .addColumn(
            "indcollation",
            SqlType.OIDVECTOR,
            index -> mapKeyTypes(index, type -> TypeTables.getRow(type).getValue("typcollation")))
        .addColumn(
            "indisunique",
            BOOLEAN,
            index -> index.descriptor() == null || index.descriptor().isUnique())
        .addColumn("indisprimary", BOOLEAN, index -> index.descriptor() == null)
        .addConstants("indimmediate", BOOLEAN, true)
        .addColumn(
            "indisvalid",
            BOOLEAN,
            index -> index.descriptor() == null || index.descriptor().isReady())
        .addConstants("indisready indislive", BOOLEAN, true)
        .addConstants(
            "indnullsnotdistinct indisexclusion indisclustered indcheckxmin indisreplident",
            BOOLEAN,
            false)
        .addConstants("indexprs", TEXT, null)
        .addColumn(
            "indpred",
            TEXT,
            index -> index.descriptor() == null ? null : index.descriptor().getWrittenPredicate());
  }

  private static VirtualTable<CatalogRelation.Sequence> createSequenceTable() {
    return new VirtualTable<>(
            SCHEMA,
            "pg_sequence",
            context -> CatalogRelation.listAll(context, CatalogRelation.Sequence.class))
        .addColumn("seqrelid", OID, CatalogRelation::oid)
        .addColumn(
            "seqtypid",
            OID,
            row -> TypeTables.getRow(row.relation().options().type()).getValue("oid"))
        .addColumn("seqstart", SqlType.BIGINT, row -> row.relation().options().startValue())
        .addColumn("seqincrement", SqlType.BIGINT, row -> row.relation().options().increment())
        .addColumn("seqmax", SqlType.BIGINT, row -> row.relation().options().maxValue())
        .addColumn("seqmin", SqlType.BIGINT, row -> row.relation().options().minValue())
        .addColumn("seqcache", SqlType.BIGINT, row -> row.relation().options().cacheSize())
        .addColumn("seqcycle", BOOLEAN, row -> row.relation().options().isCyclic());
  }

  private static List<Object> mapKeyTypes(Index index, Function<SqlType, Object> mapping) {
    return index.getOrdinals().stream()
        .limit(index.getKeyCount())
        .map(index.table().getDescriptor().getColumnTypes()::get)
        .map(mapping)
        .toList();
  }
}
