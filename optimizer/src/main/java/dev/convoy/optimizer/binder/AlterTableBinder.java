package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.IdentityDefinition;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.TimeRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds ALTER TABLE by applying its changes to a draft of the table's definition. */
final class AlterTableBinder {
  /** Replicas widen their recent rows in memory by the added columns, dropped ones included. */
  private static final int MAX_ADDED_ROW_BYTES = 4096;

  /** The order in which PostgreSQL runs the actions. Within a pass, it is the written order. */
  private enum Pass {
    DROP,
    SET_TYPE,
    ADD_COLUMN,
    ADD_CONSTRAINT,
    VALIDATE
  }

  private final BindingContext context;
  private final DefinitionBinder definitions;
  private final StoredViews storedViews;
  private final RelationDescriptor.Table relation;
  private final TableDescriptor table;
  private final ConstraintDraft constraints;
  private final UniqueIndexDraft indexes;
  private final ColumnSequences sequences;
  private final PolicyDraft policies;
  private final Scan scan;
  private final List<ColumnDescriptor> columns;

  /**
   * For each of {@code columns}, its value in the existing rows: a column of {@code scan}, or the
   * default with which it is added.
   */
  private final List<Expression> sources;

  private ColumnHistory history;
  private final Set<RelationDescriptor> dependents = new LinkedHashSet<>();
  private final Set<RelationDescriptor> droppedSequences = new LinkedHashSet<>();
  private final String name;
  private List<String> primaryKey;
  private String primaryKeyName;
  private ConstraintDefinition.@Nullable PrimaryKey addedPrimaryKey;
  private final List<TableChange> pendingChanges = new ArrayList<>();

  /** The new values of the columns of {@code scan} whose type changes. */
  private final Map<Expression, Expression> conversions = new HashMap<>();

  private boolean rewritesRows;

  AlterTableBinder(BindingContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
    relation =
        (RelationDescriptor.Table)
            context
                .catalog
                .findRelation(table.schema(), table.name())
                .orElseGet(() -> new RelationDescriptor.Table(table.tableId(), table, List.of()));
    indexes = new UniqueIndexDraft(context, context.catalog.listUniqueIndexes(table.tableId()));
    constraints = new ConstraintDraft(context, relation.constraints(), indexes);
    relation.listConstraints(TableConstraint.ForeignKey.class).stream()
        .filter(key -> key.findReferencedTable(context.catalog, relation).isEmpty())
        .forEach(constraints::dropConstraint);
    policies = new PolicyDraft(context, table, TableConstraint.RowSecurity.of(relation));
    primaryKeyName = table.getPrimaryKeyName();
    sequences = new ColumnSequences(context, table.schema(), table.name());
    definitions = new DefinitionBinder(context);
    storedViews = new StoredViews(context);
    scan = FromBinder.createScan(context, table, false);
    columns = new ArrayList<>(table.columns());
    sources = new ArrayList<>(scan.columns());
    history = table.getHistory();
    name = table.name();
    primaryKey = getCurrentNames(table.primaryKey());
  }

  BoundStatement bindChanges(List<TableChange> changes) {
    pendingChanges.addAll(changes);
    for (Pass pass : Pass.values()) {
      pendingChanges.stream()
          .filter(change -> getPass(change) == pass)
          .toList()
          .forEach(this::applyChange);
    }
    rewriteConditions();
    Set<Integer> droppedOrdinals = Set.copyOf(listDroppedOrdinals());
    TableDescriptor draft = createDraft();
    BoundStatement.Drop drop =
        new DropBinder(storedViews, context.catalog)
            .bindTableDependents(relation, List.copyOf(dependents), List.copyOf(droppedSequences));
    List<Expression> values =
        sources.stream().map(source -> conversions.getOrDefault(source, source)).toList();
    Relation rows = new Relation(scan, FromBinder.getColumnNames(draft), values, List.of());
    return new BoundStatement.AlterTable(
        table,
        rewritesRows ? draft : keepStorage(draft),
        droppedOrdinals,
        IntStream.range(0, sources.size())
            .filter(
                ordinal ->
                    conversions.containsKey(sources.get(ordinal))
                        || !scan.columns().contains(sources.get(ordinal)))
            .boxed()
            .collect(Collectors.toUnmodifiableSet()),
        rewritesRows ? Binder.createQuery(context, rows) : null,
        drop,
        policies.getSecurity().replaceIn(constraints.getConstraints()),
        rewritesRows || constraints.listPendingChecks().isEmpty() || context.skipsFunctionBodies
            ? null
            : bindViolatedCheck(draft, rows),
        sequences.getChanges(),
        indexes.getChanges());
  }

  /** Adapts the checks and index predicates that read a column whose type changes. */
  private void rewriteConditions() {
    Set<String> retypedNames =
        conversions.keySet().stream()
            .map(source -> columns.get(sources.indexOf(source)).name())
            .collect(Collectors.toSet());
    if (retypedNames.isEmpty()) {
      return;
    }
    TableDescriptor draft = createDraft();
    TypeChangeRewriter rewriter = new TypeChangeRewriter(context);
    constraints.changeColumnTypes(
        draft,
        retypedNames,
        relation.constraints(),
        sql -> rewriter.rewriteCondition(sql, table, draft, false));
    for (IndexDescriptor index : context.catalog.getIndexes(table.tableId())) {
      if (index.getWrittenPredicate() != null
          && Collections.disjoint(
              IndexBinder.listUsedOrdinals(table, index), listDroppedOrdinals())) {
        indexes.rewritePredicate(index, sql -> rewriter.rewriteCondition(sql, table, draft, true));
      }
    }
  }

  private List<Integer> listDroppedOrdinals() {
    return IntStream.range(0, table.columns().size())
        .filter(ordinal -> !sources.contains(scan.columns().get(ordinal)))
        .boxed()
        .toList();
  }

  private void rejectForeignKeys(
      String part, boolean isCascade, Predicate<TableConstraint.ForeignKey> usesPart) {
    if (!isCascade) {
      DropBinder.rejectDependents(
          part + " of table " + name,
          ForeignKeyBinder.listReferencingTables(
              context.catalog, Set.of(relation.relationId()), usesPart));
    }
  }

  private TableDescriptor keepStorage(TableDescriptor draft) {
    return new TableDescriptor(
        table.tableId(),
        draft.schema(),
        draft.name(),
        draft.columns(),
        draft.distribution(),
        draft.shardKey(),
        draft.primaryKey(),
        draft.sortKey(),
        history.equals(table.getHistory()) ? table.history() : history,
        draft.primaryKeyName());
  }

  private BoundQuery bindViolatedCheck(TableDescriptor draft, Relation rows) {
    PlanBuilder builder = new PlanBuilder(context, rows.plan());
    RowExpressions expressions =
        new RowExpressions(
            context, draft, rows.values().stream().map(builder::computeColumn).toList());
    List<Expression> branches = new ArrayList<>();
    for (TableConstraint.Check check : constraints.listPendingChecks()) {
      Collections.addAll(
          branches, expressions.bindViolation(check), new Constant(SqlType.TEXT, check.name()));
    }
    branches.add(new Constant(SqlType.TEXT, null));
    Column checkName = builder.computeColumn(new Case(branches));
    builder.addFilter(new Not(new IsNull(checkName)));
    Limit first =
        new Limit(
            builder.getPlan(),
            List.of(),
            new Constant(SqlType.BIGINT, 1L),
            new Constant(SqlType.BIGINT, 0L),
            false);
    return Binder.createQuery(
        context, new Relation(first, List.of("name"), List.of(checkName), List.of()));
  }

  private TableDescriptor createDraft() {
    List<Option> options =
        new ArrayList<>(List.of(new Option("sort_key", getCurrentNames(table.sortKey()))));
    if (table.distribution() == TableDistribution.REPLICATED) {
      options.add(new Option("distribution", List.of("replicated")));
    } else {
      List<String> shardKey = getCurrentNames(List.of(table.shardKey()));
      // A primary key that is added later decides the shard key, as it would have in CREATE TABLE.
      if (addedPrimaryKey == null || (table.shardKey() != 0 && primaryKey.containsAll(shardKey))) {
        options.add(new Option("shard_key", shardKey));
      }
    }
    TableDescriptor draft =
        definitions.createTable(name, columns, primaryKey, options).withSchema(table.schema());
    return addedPrimaryKey == null
        ? draft.withPrimaryKeyName(primaryKeyName)
        : PrimaryKeyNames.assignName(context.catalog, draft, addedPrimaryKey.name());
  }

  private static Pass getPass(TableChange change) {
    return switch (change) {
      case TableChange.DropColumn _, TableChange.DropConstraint _, TableChange.DropIdentity _ ->
          Pass.DROP;
      case TableChange.SetType _ -> Pass.SET_TYPE;
      case TableChange.ValidateConstraint _ -> Pass.VALIDATE;
      case TableChange.SetDefault set when set.defaultSql() == null -> Pass.DROP;
      case TableChange.SetNullable set when set.isNullable() -> Pass.DROP;
      case TableChange.AddColumn _ -> Pass.ADD_COLUMN;
      default -> Pass.ADD_CONSTRAINT;
    };
  }

  /**
   * Returns the names that the columns with the original {@code ordinals} have now, without the
   * dropped ones.
   */
  private List<String> getCurrentNames(List<Integer> ordinals) {
    return ordinals.stream()
        .map(ordinal -> sources.indexOf(scan.columns().get(ordinal)))
        .filter(index -> index >= 0)
        .map(index -> columns.get(index).name())
        .toList();
  }

  private void applyChange(TableChange change) {
    switch (change) {
      case TableChange.AddColumn(ColumnDefinition column, boolean ifNotExists, var added) -> {
        if (!ifNotExists || findIndex(column.name()) < 0) {
          addColumn(sequences.bindColumn(column));
          storedViews.checkAddedColumn(relation);
          added.stream().map(TableChange.AddConstraint::new).forEach(pendingChanges::add);
        }
      }
      case TableChange.DropColumn(String columnName, boolean ifExists, boolean isCascade) -> {
        if (!ifExists || findIndex(columnName) >= 0) {
          int index = getIndex(columnName);
          addDependents("column " + columnName, listColumnDependents(columnName), isCascade);
          addSequenceDependents(columnName, isCascade);
          policies.dropColumn(columnName, isCascade);
          rejectForeignKeys(
              "column " + columnName,
              isCascade,
              key ->
                  key.referencedColumnIds()
                      .contains(
                          relation.columnIds().get(relation.columnNames().indexOf(columnName))));
          dropColumn(index);
        }
      }
      case TableChange.AddConstraint(ConstraintDefinition.PrimaryKey key) -> addPrimaryKey(key);
      case TableChange.AddConstraint(ConstraintDefinition.Check check) ->
          constraints.addCheck(createDraft(), check);
      case TableChange.AddConstraint(ConstraintDefinition.Unique unique) -> {
        constraints.rejectCheckName(table, unique.name());
        indexes.addIndex(createDraft(), unique);
        rewritesRows = true;
      }
      case TableChange.AddConstraint(ConstraintDefinition.ForeignKey key) ->
          constraints.addForeignKey(
              relation.withDescriptor(keepStorage(createDraft()), listDroppedOrdinals()), key);
      case TableChange.DropConstraint drop -> dropConstraint(drop);
      case TableChange.RenameConstraint(String oldName, String newName)
          when table.hasPrimaryKey(oldName) -> {
        constraints.requireUnusedName(table, newName);
        primaryKeyName =
            PrimaryKeyNames.assignName(context.catalog, table, newName).getPrimaryKeyName();
      }
      case TableChange.RenameConstraint(String oldName, String newName) ->
          constraints.renameConstraint(table, oldName, newName);
      case TableChange.ValidateConstraint(String constraintName) ->
          constraints.validateConstraint(createDraft(), constraintName);
      case TableChange.SetType set -> setType(set);
      case TableChange.AddIdentity(String columnName, var identity) ->
          replaceColumn(columnName, column -> sequences.addIdentity(column, identity));
      case TableChange.SetIdentity(String columnName, var identity) ->
          sequences.alterIdentity(columns.get(getIndex(columnName)), identity);
      case TableChange.DropIdentity(String columnName, boolean ifExists) -> {
        if (sequences.findIdentity(columns.get(getIndex(columnName))).isPresent()) {
          addSequenceDependents(columnName, false);
        }
        replaceColumn(columnName, column -> sequences.dropIdentity(column, ifExists));
      }
      case TableChange.SecurityChange security -> policies.applyChange(security);

      case TableChange.RenameColumn(String columnName, String newName) -> {
        DefinitionBinder.rejectDuplicateNames(
            List.of(columns.get(getIndex(columnName)).name(), newName));

        replaceColumn(columnName, column -> column.withName(newName));
        constraints.renameColumn(columnName, newName);
        indexes.renameColumn(table, columnName, newName);
        policies.renameColumn(columnName, newName);
        primaryKey =
            primaryKey.stream()
                .map(keyName -> keyName.equals(columnName) ? newName : keyName)
                .toList();
      }
      case TableChange.SetDefault(String columnName, String defaultSql) ->
          replaceColumn(
              columnName,
              column -> definitions.bindNewDefault(sequences.setDefault(column, defaultSql)));
      case TableChange.SetNullable(String columnName, boolean isNullable) -> {
        if (isNullable && primaryKey.contains(columnName)) {
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "column \"" + columnName + "\" is in a primary key");
        }
        if (isNullable) {
          sequences.rejectIdentity(columns.get(getIndex(columnName)));
        }
        // Writing the rows again checks them, and fails the concurrent writes that were bound to
        // the old definition.
        rewritesRows |= !isNullable;
        replaceColumn(columnName, column -> column.withNullable(isNullable));
      }
    }
  }

  private void setType(TableChange.SetType set) {
    int index = getIndex(set.columnName());
    ColumnDescriptor column = columns.get(index);
    Expression source = sources.get(index);
    ColumnDescriptor declared = new UserTypes(context).resolveType(set.type());
    SqlType type = declared.type();
    rewritesRows |= new UserTypes(context).hasConstraints(declared);
    Expression value =
        set.conversion() == null
            ? source
            : new RowExpressions(context, table, scan.columns())
                .bindTerm(set.conversion(), "transform expression");
    if (!TypeCoercion.canCoerce(value.type(), type, CoercionContext.ASSIGNMENT)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" cannot be cast automatically from type %s to type %s; write the cast in a USING clause"
              .formatted(column.name(), value.type(), type));
    }
    ZeroBasedArrays.checkStorable(value.type(), type);
    if (conversions.put(source, context.coerce(value, type, CoercionContext.ASSIGNMENT)) != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"" + column.name() + "\" twice");
    }
    policies.checkTypeChange(column.name());
    List<RelationDescriptor> views = listColumnDependents(column.name());
    if (!views.isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"%s\", because %s \"%s\" uses it"
              .formatted(column.name(), views.getFirst().getKind(), views.getFirst().name()));
    }
    columns.set(
        index,
        definitions.bindNewDefault(
            new ColumnDescriptor(
                column.name(),
                type,
                column.isNullable(),
                new TypeChangeRewriter(context).rewriteDefault(column, type),
                declared.domainId())));
    if (sequences.findIdentity(column).isPresent()) {
      sequences.alterIdentity(columns.get(index), IdentityDefinition.NONE);
    }
    // A unique index must not be missing while it is built again.
    if (indexes.isOutdatedByType(table, scan.columns().indexOf(source), type)
        || !value.equals(source)
        || !TypeCoercion.isWidening(column.type(), type)) {
      rewritesRows = true;
    } else if (!type.equals(column.type())) {
      extendHistory(history.addWidening());
    }
  }

  private void extendHistory(ColumnHistory extended) {
    history = extended;
    rewritesRows |= extended.estimateAddedBytes(extended.getOriginalCount()) > MAX_ADDED_ROW_BYTES;
  }

  private void dropConstraint(TableChange.DropConstraint drop) {
    if (!primaryKey.isEmpty() && primaryKeyName.equals(drop.name())) {
      rejectForeignKeys(
          "constraint " + drop.name(),
          drop.isCascade(),
          key -> key.matchesKey(relation, table.primaryKey()));
      primaryKey = List.of();
      rewritesRows = true;
      // A view that groups by the key may select the other columns.
      addDependents(
          "constraint " + drop.name(),
          storedViews.listInvalidatedViews(relation, keepStorage(createDraft())),
          drop.isCascade());
    } else if (indexes.findConstraint(drop.name()).isPresent()) {
      IndexDescriptor index = indexes.findConstraint(drop.name()).orElseThrow();
      rejectForeignKeys(
          "constraint " + drop.name(), drop.isCascade(), key -> key.matchesIndex(relation, index));
      indexes.dropIndex(index);
    } else if (!drop.ifExists() || constraints.findConstraint(drop.name()).isPresent()) {
      constraints.dropConstraint(constraints.getConstraint(table, drop.name()));
    }
  }

  private List<RelationDescriptor> listColumnDependents(String columnName) {
    return storedViews.listColumnDependents(relation, relation.columnNames().indexOf(columnName));
  }

  /** The sequences that the column owns are dropped. */
  private void addSequenceDependents(String columnName, boolean isCascade) {
    int columnId = relation.columnIds().get(relation.columnNames().indexOf(columnName));
    for (RelationDescriptor.Sequence sequence :
        context.catalog.listOwnedSequences(relation.relationId())) {
      if (sequence.getOwnerColumnId() == columnId) {
        addDependents(
            "column " + columnName, storedViews.listDependents(List.of(sequence)), isCascade);
        if (!isCascade) {
          DropBinder drops = new DropBinder(storedViews, context.catalog);
          drops.rejectDefaults(sequence, (user, _) -> user.equals(relation));
          DropBinder.rejectDependents(
              "column " + columnName + " of table " + name,
              drops.listOtherReaders(relation, List.of(sequence)));
        }
        removeOwnDefaults(sequence, columnName, isCascade);
        droppedSequences.add(sequence);
      }
    }
  }

  /** Removes the defaults that call {@code sequence} from the other columns of the draft. */
  private void removeOwnDefaults(
      RelationDescriptor sequence, String ownerColumnName, boolean isCascade) {
    for (ColumnDescriptor column : List.copyOf(columns)) {
      if (!column.name().equals(ownerColumnName)
          && (SequenceReferences.usesSequence(column, sequence)
              || SequenceReferences.readsSequence(column, List.of(sequence)))) {
        if (!isCascade) {
          throw DropBinder.createDefaultFailure(sequence, relation, column);
        }
        replaceColumn(column.name(), user -> user.withDefault(null));
      }
    }
  }

  private void addDependents(String part, List<RelationDescriptor> users, boolean isCascade) {
    if (!isCascade) {
      DropBinder.rejectDependents(
          part + " of table " + name,
          users.stream().filter(user -> !dependents.contains(user)).toList());
    }
    dependents.addAll(users);
  }

  private void addPrimaryKey(ConstraintDefinition.PrimaryKey key) {
    PrimaryKeyNames.requireNoKey(name, primaryKey);
    constraints.requireUnusedName(createDraft(), key.name());
    primaryKey = key.columnNames();
    addedPrimaryKey = key;
    rewritesRows = true;
  }

  private void addColumn(ColumnDescriptor column) {
    if (findIndex(column.name()) >= 0) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"" + column.name() + "\" of relation \"" + name + "\" already exists");
    }
    columns.add(definitions.bindNewDefault(column));
    sources.add(TargetTable.bindDefault(context, columns.getLast()));
    if (context.factory.foldConstants(new UserTypes(context).addChecks(sources.getLast(), column))
            instanceof Constant initial
        && (initial.value() != null || column.isNullable())) {
      TimeRanges.checkValue(column.name(), column.type(), initial.value());
      extendHistory(history.addColumn(column.type(), initial.value()));
    } else {
      // The default differs between rows, or fails unless the table is empty.
      history = history.addColumn(column.type(), null);
      rewritesRows = true;
    }
  }

  private void dropColumn(int index) {
    String columnName = columns.get(index).name();
    rewritesRows |=
        primaryKey.contains(columnName)
            || getCurrentNames(table.sortKey()).contains(columnName)
            || (table.shardKey() >= 0
                && getCurrentNames(List.of(table.shardKey())).contains(columnName));
    primaryKey = primaryKey.contains(columnName) ? List.of() : primaryKey;
    history = history.dropColumn(index);
    constraints.dropColumn(columnName);
    columns.remove(index);
    sources.remove(index);
  }

  private void replaceColumn(String columnName, UnaryOperator<ColumnDescriptor> change) {
    int index = getIndex(columnName);
    columns.set(index, change.apply(columns.get(index)));
  }

  private int findIndex(String columnName) {
    return columns.stream().map(ColumnDescriptor::name).toList().indexOf(columnName);
  }

  private int getIndex(String columnName) {
    int index = findIndex(columnName);
    if (index < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + columnName + "\" of relation \"" + name + "\" does not exist");
    }
    return index;
  }
}
