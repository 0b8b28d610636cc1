package dev.convoy.server.system;

import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The table {@code pg_description}. */
final class CommentTable {
  private record Row(String catalogName, long oid, int columnId, @Nullable String text) {}

  private CommentTable() {}

  static VirtualTable<?> createTable() {
    return new VirtualTable<>("pg_catalog", "pg_description", CommentTable::listRows)
        .addColumn("objoid", SqlType.OID, Row::oid)
        .addColumn("classoid", SqlType.OID, row -> OidAllocator.getSystemOid(row.catalogName(), 0))
        .addColumn("objsubid", SqlType.INTEGER, Row::columnId)
        .addColumn("description", SqlType.TEXT, Row::text);
  }

  private static List<Row> listRows(SystemContext context) {
    List<Row> rows = new ArrayList<>();
    Map<String, CatalogSchema> schemas = CatalogSchema.mapAll(context.snapshot());
    for (RelationDescriptor schema : context.getCatalog().listMembers(ObjectKind.NO_SCHEMA)) {
      rows.add(
          new Row(
              "pg_namespace",
              Objects.requireNonNull(schemas.get(schema.name())).oid(),
              0,
              context.getComments(schema).get(CommentKeys.OBJECT)));
    }
    for (RelationDescriptor object :
        UserTypeRows.listObjects(context.getCatalog(), RelationDescriptor.TypeOrFunction.class)) {
      rows.add(
          new Row(
              object.getKind() == ObjectKind.FUNCTION ? "pg_proc" : "pg_type",
              UserTypeRows.getOid(object),
              0,
              context.getComments(object).get(CommentKeys.OBJECT)));
    }
    for (CatalogRelation relation : CatalogRelation.listAll(context)) {
      if (relation instanceof CatalogRelation.UserRelation user) {
        Map<String, String> comments = context.getComments(user.relation());
        rows.add(new Row("pg_class", user.oid(), 0, comments.get(CommentKeys.OBJECT)));
        user.relation()
            .columnIds()
            .forEach(
                columnId ->
                    rows.add(
                        new Row(
                            "pg_class",
                            user.oid(),
                            columnId,
                            comments.get(CommentKeys.getColumnKey(columnId)))));
      } else if (relation
          instanceof
          CatalogRelation.Index(long oid, CatalogRelation.Table table, IndexDescriptor index)) {
        Map<String, String> comments = context.getComments(table.relation());
        rows.add(
            new Row(
                "pg_class",
                oid,
                0,
                comments.get(
                    index == null
                        ? CommentKeys.getPrimaryIndexKey(table.relation())
                        : CommentKeys.getIndexKey(index))));
      }
    }
    for (CatalogConstraint constraint : CatalogConstraint.listAll(context)) {
      rows.add(
          new Row(
              "pg_constraint",
              constraint.oid(),
              0,
              context.getComments(constraint.table().relation()).get(constraint.getCommentKey())));
    }
    return rows.stream().filter(row -> row.text() != null).toList();
  }
}
