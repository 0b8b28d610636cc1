package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.DefaultCollations;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Objects;

/** Changes the default collation of the cluster. */
record DefaultCollationWriter(StatementContext context) {
  /** Returns whether {@code alter} is ALTER DATABASE ... SET lc_ctype. */
  static boolean isChange(Statement.AlterRoleSetting alter) {
    return alter.name() == null
        && alter.database() != null
        && DefaultCollation.SETTING_NAME.equalsIgnoreCase(alter.setting());
  }

  void alterDefault(Statement.AlterRoleSetting alter) {
    Securable.checkDatabaseName(Objects.requireNonNull(alter.database()));
    setDefault(
        alter.value() == null ? DefaultCollation.C : DefaultCollation.parseName(alter.value()));
  }

  /** Any role may state the current default. Raises 55006 if an object depends on another one. */
  private void setDefault(DefaultCollation collation) {
    CatalogContents contents = context.transaction().readLatestSchema();
    DefaultCollation previous = DefaultCollations.getDefault(contents);
    if (previous == collation) {
      return;
    }
    context.authorizer().checkSuperuser("change the default collation");

    RelationDescriptor dependent = DefaultCollations.findDependent(contents).orElse(null);
    if (dependent != null) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "cannot change %s from '%s' to '%s' while the cluster has a table, view, domain or function, such as \"%s\""
              .formatted(
                  DefaultCollation.SETTING_NAME,
                  previous.getSqlName(),
                  collation.getSqlName(),
                  dependent.name()));
    }
    DefaultCollations.planChange(collation).forEach(context.transaction()::changeSchema);
  }
}
