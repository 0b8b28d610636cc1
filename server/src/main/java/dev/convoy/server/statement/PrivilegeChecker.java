package dev.convoy.server.statement;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.parser.syntax.MergeClause;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Raises 42501 for a statement that the session's role may not run. If the statement may use a
 * table that the role may not select from, its trace hides that table's values.
 */
record PrivilegeChecker(
    Authorizer authorizer, Catalog catalog, Statement.Bindable statement, StatementTrace trace)
    implements ReadListener {

  @Override
  public void handleRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {
    if (enclosingView == null) {
      handleSchemaUse(schema);
    }
    handlePolicyRead(schema, name, enclosingView);
  }

  @Override
  public void handleSchemaUse(String schema) {
    authorizer.checkUsage(schema);
  }

  @Override
  public void handlePolicyRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {
    checkSchema(schema);
    if (TemporarySchema.isTemporary(schema)
        && (statement instanceof Statement.CreateView
            || statement instanceof Statement.CreateMaterializedView)) {
      throw SqlException.createUnsupported("a view of the temporary table \"" + name + "\"");
    }
    Securable relation = Securable.ofRelation(catalog.resolveSchema(schema), name);
    if (!hasAccessList(relation)) {
      return;
    }
    if (catalog.findRelation(schema, name).orElse(null)
        instanceof RelationDescriptor.TypeOrFunction) {
      return;
    }
    if (statement instanceof Statement.CreateView) {
      // The privileges of the view's owner are checked when the view is read.
      return;
    }
    List<Authorizer> roles = listReaders(enclosingView);
    if (statement instanceof Statement.LockTable lock) {
      roles.forEach(role -> checkLock(role, relation, RequiredLocks.getMode(lock)));
      return;
    }
    roles.forEach(
        role -> {
          if (statement instanceof Statement.CreateTable) {
            role.checkPrivilege(relation, Privilege.SELECT);
          } else {
            role.checkAnyColumn(relation, Privilege.SELECT);
          }
        });
    if (enclosingView != null && !isSelectable(relation)) {
      trace.hideSourceValues();
    }
    checkPopulated(schema, name);
  }

  @Override
  public @Nullable IntConsumer findColumnListener(
      String schema, String name, @Nullable ViewDescriptor enclosingView) {
    Securable relation = Securable.ofRelation(catalog.resolveSchema(schema), name);
    if (!hasAccessList(relation) || statement instanceof Statement.CreateView) {
      return null;
    }
    List<Authorizer> roles = listReaders(enclosingView);
    if (roles.stream().noneMatch(role -> role.isLimitedToColumns(relation, Privilege.SELECT))) {
      return null;
    }
    trace.hideKeyValues();
    return ordinal -> roles.forEach(role -> role.checkColumn(relation, Privilege.SELECT, ordinal));
  }

  private List<Authorizer> listReaders(@Nullable ViewDescriptor enclosingView) {
    return enclosingView == null ? List.of(authorizer) : authorizer.forViewOwners(enclosingView);
  }

  /**
   * Checks {@code privilege} for the columns at {@code ordinals}. The binder reports those that a
   * write reads.
   */
  private void checkWrite(
      TableDescriptor table, Privilege privilege, Supplier<List<Integer>> ordinals) {
    Securable relation = Securable.of(table);
    if (hasAccessList(relation) && authorizer.isLimitedToColumns(relation, privilege)) {
      authorizer.checkUsage(table.schema());
      ordinals.get().forEach(ordinal -> authorizer.checkColumn(relation, privilege, ordinal));
    } else {
      checkTable(table, privilege);
    }
  }

  private void checkPopulated(String schema, String name) {
    boolean readsRows =
        switch (statement) {
          case Statement.CreateMaterializedView create -> create.table().withData();
          case Statement.CreateTableAs create -> create.withData();
          case Statement.CreateTable _ -> false;
          default -> true;
        };
    if (readsRows
        && catalog.findRelation(schema, name).orElse(null) instanceof RelationDescriptor.Table table
        && !table.isPopulated()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \""
              + name
              + "\" has not been populated; use REFRESH MATERIALIZED VIEW");
    }
  }

  /** Checks what {@code bound} changes. */
  void checkChanges(BoundStatement bound) {
    switch (bound) {
      case BoundQuery _,
          BoundStatement.CopyTo _,
          BoundStatement.LockTable _,
          BoundStatement.Skipped _ -> {}
      case BoundStatement.CreateSchema _ ->
          authorizer.checkPrivilege(Securable.DATABASE, Privilege.CREATE);
      case BoundStatement.Rename rename -> {
        checkOwner(rename.object());
        checkCreation(rename.newSchema());
      }
      case BoundStatement.ObjectChange change -> checkOwner(change.object());
      case BoundStatement.Write write -> {
        listWritePrivileges()
            .forEach(
                privilege ->
                    checkWrite(
                        write.table(),
                        privilege,
                        () ->
                            new WrittenColumns(write.table(), privilege).listOrdinals(statement)));
        hideValuesUnlessSelectable(write.table());
      }
      case BoundStatement.CopyFrom copy -> {
        checkWrite(copy.table(), Privilege.INSERT, copy::ordinals);
        hideValuesUnlessSelectable(copy.table());
      }
      case BoundStatement.Truncate truncate -> {
        truncate.tables().forEach(table -> checkTable(table, Privilege.TRUNCATE));
        truncate.restartedSequences().forEach(this::checkOwner);
      }
      case BoundStatement.Analyze analyze -> analyze.tables().forEach(this::checkAnalyze);
      case BoundStatement.CreateTable create when !isPermanent(create.table()) ->
          authorizer.checkPrivilege(Securable.DATABASE, Privilege.TEMPORARY);
      case BoundStatement.CreateView create
          when create.orReplace()
              && catalog.findView(create.view().schema(), create.view().name()).isPresent() ->
          authorizer.checkOwner(Securable.ofRelation(create.view().schema(), create.view().name()));
      case BoundStatement.CreateTable create -> checkCreation(create.table().schema());
      case BoundStatement.CreateView create -> checkCreation(create.view().schema());
      case BoundStatement.CreateObject create -> checkCreation(create.object().schema());
      case BoundStatement.CreateSequence create -> checkCreation(create.sequence().schema());
      case BoundStatement.AlterTable alter -> {
        checkOwner(alter.oldTable());
        hideValuesUnlessSelectable(alter.oldTable());
      }
      case BoundStatement.CreateIndex create -> {
        checkOwner(create.table());
        hideValuesUnlessSelectable(create.table());
      }
      case BoundStatement.DropIndex drop ->
          drop.indexes().stream()
              .flatMap(index -> catalog.findTableById(index.tableId()).stream())
              .forEach(this::checkOwner);
      case BoundStatement.Drop drop -> checkDrop(drop);
    }
  }

  /** One of the privileges for {@code mode} suffices. */
  private static void checkLock(Authorizer role, Securable relation, LockMode mode) {
    List<Privilege> privileges =
        switch (mode) {
          case ACCESS_SHARE -> List.of(Privilege.SELECT);
          case ROW_EXCLUSIVE ->
              List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
          default -> List.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
        };
    if (privileges.stream().noneMatch(privilege -> role.hasPrivilege(relation, privilege))) {
      role.checkPrivilege(relation, privileges.getFirst());
    }
  }

  private void checkAnalyze(TableDescriptor table) {
    if (hasAccessList(Securable.of(table)) && authorizer.isOwner(Securable.of(table))) {
      checkOwner(table);
    } else {
      checkTable(table, Privilege.INSERT);
    }
  }

  /**
   * The objects that CASCADE reaches may belong to other roles, and so may those in a schema of
   * this role.
   */
  private void checkDrop(BoundStatement.Drop drop) {
    drop.namedObjects().stream()
        .filter(object -> !isOwnerlessTemporary(object))
        .filter(
            object ->
                object instanceof RelationDescriptor.Schema
                    || TemporarySchema.isTemporary(object.schema())
                    || !authorizer.isOwner(Securable.ofSchema(object.schema())))
        .forEach(this::checkOwner);
  }

  /** DROP OWNED leaves such an object to its session, for which it would block the name. */
  private boolean isOwnerlessTemporary(RelationDescriptor object) {
    Securable relation = Securable.of(object);
    return relation.isTemporary()
        && authorizer
            .getLatestList(relation)
            .ownerName()
            .equals(AccessControlList.DROPPED_OWNER_NAME);
  }

  private void checkCreation(String schema) {
    if (SchemaNames.isUserSchema(schema)) {
      authorizer.checkPrivilege(
          schema.equals(ObjectKind.NO_SCHEMA) ? Securable.DATABASE : Securable.ofSchema(schema),
          Privilege.CREATE);
    }
  }

  /** A write also needs SELECT if it has a clause that can refer to the columns of its target. */
  private Set<Privilege> listWritePrivileges() {
    return switch (statement) {
      case Statement.Insert insert
          when insert.onConflict() != null && !insert.onConflict().assignments().isEmpty() ->
          EnumSet.of(Privilege.INSERT, Privilege.UPDATE, Privilege.SELECT);
      case Statement.Insert insert -> addSelectIf(Privilege.INSERT, !insert.returning().isEmpty());
      case Statement.Update update ->
          addSelectIf(
              Privilege.UPDATE,
              update.where() != null
                  || !update.from().isEmpty()
                  || !update.returning().isEmpty()
                  || !update.assignments().stream()
                      .map(Statement.SetClause::value)
                      .allMatch(PrivilegeChecker::isConstant));
      case Statement.Delete delete ->
          addSelectIf(
              Privilege.DELETE,
              delete.where() != null || !delete.using().isEmpty() || !delete.returning().isEmpty());
      case Statement.Merge merge -> {
        Set<Privilege> privileges = EnumSet.of(Privilege.SELECT);
        merge.clauses().forEach(clause -> privileges.add(getPrivilege(clause.action())));
        yield privileges;
      }
      default -> throw new IllegalArgumentException("not a write: " + statement.getClass());
    };
  }

  private static Privilege getPrivilege(MergeClause.Action action) {
    return switch (action) {
      case MergeClause.Insert _ -> Privilege.INSERT;
      case MergeClause.Update _ -> Privilege.UPDATE;
      case MergeClause.Delete _ -> Privilege.DELETE;
      case MergeClause.DoNothing _ -> Privilege.SELECT;
    };
  }

  private static boolean isConstant(Term value) {
    return switch (value) {
      case Term.NumberLiteral _,
          Term.StringLiteral _,
          Term.BooleanLiteral _,
          Term.NullLiteral _,
          Term.DefaultValue _,
          Term.Parameter _ ->
          true;
      default -> false;
    };
  }

  private static Set<Privilege> addSelectIf(Privilege privilege, boolean readsTarget) {
    return readsTarget ? EnumSet.of(privilege, Privilege.SELECT) : EnumSet.of(privilege);
  }

  private static boolean isPermanent(TableDescriptor table) {
    return SchemaNames.isUserSchema(table.schema());
  }

  private void checkSchema(String schema) {
    if (schema.equals(IndexDescriptor.STORAGE_SCHEMA)) {
      authorizer.checkSuperuser("use the schema " + schema);
    }
  }

  private void checkOwner(RelationDescriptor object) {
    checkOwner(Securable.of(object));
  }

  private void checkOwner(TableDescriptor table) {
    checkOwner(Securable.of(table));
  }

  private void checkOwner(Securable object) {
    if (hasAccessList(object)) {
      authorizer.checkUsage(object.schema());
      authorizer.checkOwner(object);
    }
  }

  private void checkTable(TableDescriptor table, Privilege privilege) {
    checkSchema(table.schema());
    if (hasAccessList(Securable.of(table))) {
      authorizer.checkUsage(table.schema());
      authorizer.checkPrivilege(Securable.of(table), privilege);
    }
  }

  private void hideValuesUnlessSelectable(TableDescriptor target) {
    if (hasAccessList(Securable.of(target)) && !authorizer.seesAllRows(Securable.of(target))) {
      trace.hideKeyValues();
    }
  }

  private boolean isSelectable(Securable relation) {
    return authorizer.hasPrivilege(relation, Privilege.SELECT);
  }

  /** System relations have none. */
  private boolean hasAccessList(Securable object) {
    return SchemaNames.isUserSchema(object.schema())
        || TemporarySchema.isTemporary(object.schema());
  }
}
