package dev.convoy.server.system;

import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A row of {@code pg_policy}. */
record CatalogPolicy(long oid, long tableOid, RowPolicy policy) {
  static VirtualTable<?> createTable() {
    return new VirtualTable<>("pg_catalog", "pg_policy", CatalogPolicy::listAll)
        .addColumn("oid", SqlType.OID, CatalogPolicy::oid)
        .addColumn("polname", SqlType.NAME, row -> row.policy.name())
        .addColumn("polrelid", SqlType.OID, CatalogPolicy::tableOid)
        .addColumn("polcmd", SqlType.BYTE_CHAR, CatalogPolicy::getCommandLetter)
        .addColumn("polpermissive", SqlType.BOOLEAN, row -> row.policy.isPermissive())
        .addContextColumn(
            "polroles",
            SqlType.createArray(SqlType.OID),
            context -> {
              Map<String, Long> oids = AccessTables.getRoleOids(context.getAccessCatalog());
              return row ->
                  row.policy.roleNames().stream().map(name -> oids.getOrDefault(name, 0L)).toList();
            })
        .addColumn("polqual", SqlType.TEXT, row -> addParentheses(row.policy.usingSql()))
        .addColumn("polwithcheck", SqlType.TEXT, row -> addParentheses(row.policy.checkSql()));
  }

  private static List<CatalogPolicy> listAll(SystemContext context) {
    OidAllocator oids = new OidAllocator();
    List<CatalogPolicy> rows = new ArrayList<>();
    for (CatalogRelation relation : CatalogRelation.listAll(context)) {
      if (relation instanceof CatalogRelation.Table table) {
        for (RowPolicy policy : RowSecurity.of(table.relation()).policies()) {
          rows.add(
              new CatalogPolicy(
                  oids.allocateHashed(table.oid() + " " + policy.name()), table.oid(), policy));
        }
      }
    }
    return rows;
  }

  private String getCommandLetter() {
    return switch (policy.command()) {
      case ALL -> "*";
      case SELECT -> "r";
      case INSERT -> "a";
      case UPDATE -> "w";
      case DELETE -> "d";
    };
  }

  private static @Nullable String addParentheses(@Nullable String sql) {
    return sql == null ? null : "(" + sql + ")";
  }
}
