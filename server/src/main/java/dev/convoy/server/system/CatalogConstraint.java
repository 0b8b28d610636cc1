package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.BYTE_CHAR;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_constraint}. The column condefinition is Convoy's own.
 *
 * @param index that of a key
 * @param check null for a key
 */
record CatalogConstraint(
    long oid,
    CatalogRelation.Table table,
    CatalogRelation.@Nullable Index index,
    TableConstraint.@Nullable Check check) {
  static VirtualTable<?> createTable() {
    return new VirtualTable<>("pg_catalog", "pg_constraint", CatalogConstraint::listAll)
        .addColumn("oid", OID, CatalogConstraint::oid)
        .addColumn("conname", SqlType.NAME, CatalogConstraint::getName)
        .addColumn("connamespace", OID, row -> row.table.schema().oid())
        .addColumn(
            "contype",
            BYTE_CHAR,
            row -> row.index == null ? "c" : row.index.descriptor() == null ? "p" : "u")
        .addConstants("condeferrable condeferred", BOOLEAN, false)
        .addColumn("convalidated", BOOLEAN, row -> row.check == null || row.check.isValidated())
        .addColumn("conrelid", OID, row -> row.table.oid())
        .addConstants("contypid", OID, 0)
        .addColumn("conindid", OID, row -> row.index == null ? 0 : row.index.oid())
        .addConstants("conparentid confrelid", OID, 0)
        .addConstants("confupdtype confdeltype confmatchtype", BYTE_CHAR, " ")
        .addConstants("conislocal", BOOLEAN, true)
        .addConstants("coninhcount", SqlType.INTEGER, 0)
        .addColumn("connoinherit", BOOLEAN, row -> row.check == null)
        .addColumn(
            "conkey",
            SqlType.createArray(SqlType.SMALLINT),
            row -> row.getColumnIds().isEmpty() ? null : row.getColumnIds())
        .addConstants("confkey", SqlType.createArray(SqlType.SMALLINT), null)
        .addColumn(
            "conbin", TEXT, row -> row.check == null ? null : "(" + row.check.conditionSql() + ")")
        .addColumn("condefinition", TEXT, CatalogConstraint::formatDefinition);
  }

  static List<CatalogConstraint> listAll(SystemContext context) {
    OidAllocator oids = new OidAllocator();
    List<CatalogConstraint> rows = new ArrayList<>();
    for (CatalogRelation relation : CatalogRelation.listAll(context)) {
      if (relation instanceof CatalogRelation.Table table) {
        table
            .relation()
            .listConstraints(TableConstraint.Check.class)
            .forEach(
                check ->
                    rows.add(
                        new CatalogConstraint(
                            oids.allocateHashed(CommentKeys.getConstraintKey(check)),
                            table,
                            null,
                            check)));
      } else if (relation instanceof CatalogRelation.Index index && index.descriptor() == null) {
        rows.add(
            new CatalogConstraint(
                index.table().getDependentOid(OidAllocator.CONSTRAINT_OFFSET),
                index.table(),
                index,
                null));
      } else if (relation instanceof CatalogRelation.Index index
          && Objects.requireNonNull(index.descriptor()).belongsToConstraint()) {
        rows.add(
            new CatalogConstraint(
                oids.allocateHashed(CommentKeys.getConstraintKey(index.descriptor())),
                index.table(),
                index,
                null));
      }
    }
    return rows;
  }

  String getName() {
    return check == null ? Objects.requireNonNull(index).name() : check.name();
  }

  String getCommentKey() {
    if (index != null && index.descriptor() != null) {
      return CommentKeys.getConstraintKey(index.descriptor());
    }
    return check == null
        ? CommentKeys.getPrimaryConstraintKey(table.relation())
        : CommentKeys.getConstraintKey(check);
  }

  List<Integer> getColumnIds() {
    return table.getColumnIds(getOrdinals());
  }

  private List<Integer> getOrdinals() {
    return check == null
        ? Objects.requireNonNull(index).getOrdinals().subList(0, index.getKeyCount())
        : SqlParser.listColumnNames(check.conditionSql()).stream()
            .map(table.relation().columnNames()::indexOf)
            .toList();
  }

  private String formatDefinition() {
    if (index == null) {
      return SchemaFormatter.formatCheck(Objects.requireNonNull(check));
    }
    return (index.descriptor() == null ? "PRIMARY KEY " : "UNIQUE ")
        + SchemaFormatter.formatIndexColumns(
            table.getDescriptor(), index.descriptor(), StringFunctions::quoteIdentifier);
  }
}
