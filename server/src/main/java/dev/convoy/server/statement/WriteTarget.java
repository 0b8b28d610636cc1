package dev.convoy.server.statement;

import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Receives one statement's changes of one table. The methods are those of {@link Transaction}. */
sealed class WriteTarget permits ResidentTarget {
  final StatementContext context;
  final TableDescriptor table;
  private long addressCount;
  private @Nullable CheckEnforcer enforcer;
  private List<DomainEnforcer> domainEnforcers = List.of();

  WriteTarget(StatementContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
  }

  static WriteTarget open(StatementContext context, TableDescriptor table) {
    return context.residentTables().getResidentRows().contains(table.tableId())
        ? new ResidentTarget(context, table)
        : new WriteTarget(context, table);
  }

  /** Call before the first change. */
  void setChecks(List<TableConstraint.Check> checks) {
    setChecks(checks, _ -> true);
  }

  /** {@code checksDomain} selects the ordinals whose values are tested against their domains. */
  void setChecks(List<TableConstraint.Check> checks, IntPredicate checksDomain) {
    enforcer = checks.isEmpty() ? null : new CheckEnforcer(context, table, checks);
    if (table.columns().stream().anyMatch(column -> column.domainId() != null)) {
      domainEnforcers =
          context.createBinder().bindDomainChecks(table, listSkippedDomainChecks()).stream()
              .filter(check -> checksDomain.test(check.ordinal()))
              .map(check -> new DomainEnforcer(check, context.evaluation()))
              .toList();
    }
  }

  /** A restore must load the rows of a domain whose check calls a function with an invalid body. */
  private List<TableConstraint.Check> listSkippedDomainChecks() {
    if (context.settings().isEnabled(Setting.CHECK_FUNCTION_BODIES)) {
      return List.of();
    }
    List<TableConstraint.Check> checks =
        table.columns().stream()
            .map(context.createBinder()::listInvalidChecks)
            .flatMap(List::stream)
            .distinct()
            .toList();
    for (TableConstraint.Check check : checks) {
      context
          .getCatalog()
          .findRelation(table.schema(), table.name())
          .map(Securable::of)
          .ifPresent(context.authorizer()::checkOwner);
      context.sendNotice("domain constraint \"" + check.name() + "\" is invalid, skipping");
    }
    return checks;
  }

  void enforceChecks(Batch rows) {
    domainEnforcers.forEach(domain -> domain.checkRows(rows));
    if (enforcer != null) {
      enforcer.checkRows(rows);
    }
  }

  void insertRows(Batch rows) {
    context.transaction().insertRows(table, rows);
  }

  void deleteRows(Batch addresses) {
    checkRepeatedKeys(addresses);
    context.transaction().deleteRows(table, addresses);
  }

  OptionalLong tryDeleteRange(TimeRangeDelete range) {
    return context
        .transaction()
        .tryDeleteRange(table, range.ordinal(), range.minimum(), range.maximum());
  }

  void updateRows(Batch addresses, Batch rows) {
    checkRepeatedKeys(addresses);
    context.transaction().updateRows(table, addresses, rows);
  }

  /**
   * If the snapshot has a key twice, another transaction has deleted one of its rows. That conflict
   * must precede the duplicate key of their new versions.
   */
  private void checkRepeatedKeys(Batch addresses) {
    addressCount += addresses.getRowCount();
    if (addressCount > 1 && context.snapshot().getRepeatedKeyTableIds().contains(table.tableId())) {
      Vector rowIds = addresses.getVector(0);
      checkRows(RowWriter.selectRows(addresses, row -> !rowIds.isNull(row)));
      context.transaction().flush();
    }
  }

  void checkRows(Batch addresses) {
    context.transaction().checkRows(table, addresses);
  }

  /** Call after the last change, unless the statement has failed. */
  void finish() {}
}
