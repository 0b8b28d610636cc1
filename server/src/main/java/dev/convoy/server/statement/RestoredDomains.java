package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.security.Securable;
import java.util.List;
import java.util.stream.Stream;

/** The rows of a backup need not satisfy a NOT VALID check of a domain that the cluster has. */
record RestoredDomains(StatementContext context, TableDescriptor table) {
  /**
   * Returns false for a column with such a check while the owner restores {@code table}. The role
   * must also own the column's domains, so that it could drop their constraints.
   */
  boolean isChecked(int ordinal) {
    if (context
        .snapshot()
        .getContents()
        .find(CatalogMap.RESTORED_TABLES, table.tableId())
        .isEmpty()) {
      return true;
    }
    List<DomainDescriptor> domains = streamDomains(table.columns().get(ordinal)).toList();
    if (domains.stream()
            .flatMap(domain -> domain.checks().stream())
            .allMatch(TableConstraint.Check::isValidated)
        || !domains.stream().map(Securable::of).allMatch(context.authorizer()::isOwner)) {
      return true;
    }
    // No logical backup with NULL in a NOT NULL domain could be restored.
    if (!context.authorizer().isSuperuser()
        && !domains.stream().allMatch(domain -> domain.value().isNullable())) {
      return true;
    }
    context.authorizer().checkOwner(Securable.of(table));
    return false;
  }

  /** Returns the domain of {@code column}, and those on which it is based. */
  private Stream<DomainDescriptor> streamDomains(ColumnDescriptor column) {
    return DomainDescriptor.findDomain(context.getCatalog(), column).stream()
        .flatMap(domain -> Stream.concat(Stream.of(domain), streamDomains(domain.value())));
  }
}
