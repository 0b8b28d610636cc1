package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.security.Securable;

/** The rows of a backup need not satisfy a NOT VALID check of a domain that the cluster has. */
record RestoredDomains(StatementContext context, TableDescriptor table) {
  /** Returns false for a column with such a check while the owner restores {@code table}. */
  boolean isChecked(int ordinal) {
    if (context.snapshot().getContents().find(CatalogMap.RESTORED_TABLES, table.tableId()).isEmpty()
        || !hasUnvalidatedCheck(table.columns().get(ordinal))) {
      return true;
    }
    context.authorizer().checkOwner(Securable.of(table));
    return false;
  }

  private boolean hasUnvalidatedCheck(ColumnDescriptor column) {
    return DomainDescriptor.findDomain(context.getCatalog(), column)
        .filter(
            domain ->
                domain.checks().stream().anyMatch(check -> !check.isValidated())
                    || hasUnvalidatedCheck(domain.value()))
        .isPresent();
  }
}
