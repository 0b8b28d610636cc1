package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.BYTE_CHAR;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_constraint}. The column condefinition is Convoy's own.
 *
 * @param ownTable null for the check of a domain
 * @param index that of a key, or the one that a foreign key references
 * @param constraint null for a primary or unique key
 */
record CatalogConstraint(
    long oid,
    CatalogSchema schema,
    long domainOid,
    CatalogRelation.@Nullable Table ownTable,
    CatalogRelation.@Nullable Index index,
    @Nullable TableConstraint constraint) {
  CatalogConstraint(
      long oid,
      CatalogRelation.Table table,
      CatalogRelation.@Nullable Index index,
      @Nullable TableConstraint constraint) {
    this(oid, table.schema(), 0, table, index, constraint);
  }

  CatalogRelation.Table table() {
    return Objects.requireNonNull(ownTable);
  }

  private static List<CatalogConstraint> listWithDomainChecks(SystemContext context) {
    List<CatalogConstraint> rows = new ArrayList<>(listAll(context));
    UserTypeRows types = new UserTypeRows(context.snapshot());
    OidAllocator oids = new OidAllocator();
    for (DomainDescriptor domain :
        UserTypeRows.listObjects(context.getCatalog(), DomainDescriptor.class)) {
      for (TableConstraint check : domain.checks()) {
        rows.add(
            new CatalogConstraint(
                oids.allocateHashed(CommentKeys.getConstraintKey(check)),
                types.getSchema(domain),
                UserTypeRows.getOid(domain),
                null,
                null,
                check));
      }
    }
    return rows;
  }

  static VirtualTable<?> createTable() {
    return new VirtualTable<>(
            "pg_catalog", "pg_constraint", CatalogConstraint::listWithDomainChecks)
        .addColumn("oid", OID, CatalogConstraint::oid)
        .addColumn("conname", SqlType.NAME, CatalogConstraint::getName)
        .addColumn("connamespace", OID, row -> row.schema.oid())
        .addColumn(
            "contype",
            BYTE_CHAR,
            row ->
                row.index == null
                    ? "c"
                    : row.isForeignKey() ? "f" : row.index.descriptor() == null ? "p" : "u")
        .addConstants("condeferrable condeferred", BOOLEAN, false)
        .addColumn(
            "convalidated",
            BOOLEAN,
            row ->
                row.constraint == null
                    || (row.constraint instanceof TableConstraint.Check check
                        && check.isValidated()))
        .addColumn("conrelid", OID, row -> row.ownTable == null ? 0 : row.ownTable.oid())
        .addColumn("contypid", OID, CatalogConstraint::domainOid)
        .addColumn("conindid", OID, row -> row.index == null ? 0 : row.index.oid())
        .addConstants("conparentid", OID, 0)
        .addColumn(
            "confrelid",
            OID,
            row -> row.isForeignKey() ? Objects.requireNonNull(row.index).table().oid() : 0)
        .addColumn("confupdtype", BYTE_CHAR, row -> row.isForeignKey() ? "a" : " ")
        .addColumn("confdeltype", BYTE_CHAR, row -> row.isForeignKey() ? "a" : " ")
        .addColumn("confmatchtype", BYTE_CHAR, row -> row.isForeignKey() ? "s" : " ")
        .addConstants("conislocal", BOOLEAN, true)
        .addConstants("coninhcount", SqlType.INTEGER, 0)
        .addColumn("connoinherit", BOOLEAN, row -> row.constraint == null)
        .addColumn(
            "conkey",
            SqlType.createArray(SqlType.SMALLINT),
            row -> row.ownTable == null || row.getColumnIds().isEmpty() ? null : row.getColumnIds())
        .addColumn(
            "confkey",
            SqlType.createArray(SqlType.SMALLINT),
            row ->
                row.constraint instanceof TableConstraint.ForeignKey key
                    ? key.referencedColumnIds()
                    : null)
        .addColumn(
            "conbin",
            TEXT,
            row ->
                row.constraint instanceof TableConstraint.Check check
                    ? "(" + check.conditionSql() + ")"
                    : null)
        .addContextColumn("condefinition", TEXT, context -> row -> row.formatDefinition(context));
  }

  static List<CatalogConstraint> listAll(SystemContext context) {
    OidAllocator oids = new OidAllocator();
    List<CatalogConstraint> rows = new ArrayList<>();
    List<CatalogRelation> relations = CatalogRelation.listAll(context);
    for (CatalogRelation relation : relations) {
      if (relation instanceof CatalogRelation.Table table) {
        for (TableConstraint constraint : table.relation().constraints()) {
          CatalogRelation.Index index =
              constraint instanceof TableConstraint.ForeignKey key
                  ? findReferencedIndex(relations, table, key)
                  : null;
          if (index != null || constraint instanceof TableConstraint.Check) {
            rows.add(
                new CatalogConstraint(
                    oids.allocateHashed(CommentKeys.getConstraintKey(constraint)),
                    table,
                    index,
                    constraint));
          }
        }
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
    return constraint == null ? Objects.requireNonNull(index).name() : constraint.name();
  }

  String getCommentKey() {
    if (constraint == null && index != null && index.descriptor() != null) {
      return CommentKeys.getConstraintKey(index.descriptor());
    }
    return constraint == null
        ? CommentKeys.getPrimaryConstraintKey(table().relation())
        : CommentKeys.getConstraintKey(constraint);
  }

  List<Integer> getColumnIds() {
    return table().getColumnIds(getOrdinals());
  }

  private List<Integer> getOrdinals() {
    return constraint == null
        ? Objects.requireNonNull(index).getOrdinals().subList(0, index.getKeyCount())
        : (constraint instanceof TableConstraint.ForeignKey key
                ? key.columnNames()
                : SqlParser.listColumnNames(((TableConstraint.Check) constraint).conditionSql()))
            .stream().map(table().relation().columnNames()::indexOf).toList();
  }

  private boolean isForeignKey() {
    return constraint instanceof TableConstraint.ForeignKey;
  }

  private static CatalogRelation.@Nullable Index findReferencedIndex(
      List<CatalogRelation> relations,
      CatalogRelation.Table table,
      TableConstraint.ForeignKey key) {
    long referencedId =
        Objects.requireNonNullElse(key.referencedId(), table.relation().relationId());
    for (CatalogRelation relation : relations) {
      if (relation instanceof CatalogRelation.Index index
          && index.table().relation().relationId() == referencedId
          && (index.descriptor() == null
              ? key.matchesKey(index.table().relation(), index.getOrdinals())
              : key.matchesIndex(index.table().relation(), index.descriptor()))) {
        return index;
      }
    }
    return null;
  }

  private String formatDefinition(SystemContext context) {
    if (index == null) {
      return SchemaFormatter.formatCheck(
          (TableConstraint.Check) Objects.requireNonNull(constraint));
    }
    if (constraint instanceof TableConstraint.ForeignKey key) {
      RelationDescriptor referenced = index.table().relation();
      return SchemaFormatter.formatForeignKey(
          key,
          referenced,
          context
              .getSearchPath()
              .findSchema(context.getCatalog(), new QualifiedName(null, referenced.name()))
              .equals(Optional.of(referenced.schema())));
    }
    return (index.descriptor() == null ? "PRIMARY KEY " : "UNIQUE ")
        + SchemaFormatter.formatIndexColumns(
            table().getDescriptor(), index.descriptor(), StringFunctions::quoteIdentifier);
  }
}
