package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.convoy.parser.syntax.Query;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one entry of WITH RECURSIVE. If it refers to itself, its UNION becomes a RecursiveUnion.
 */
final class RecursiveTable {
  private final Query.CommonTable table;
  private final Scope scope;
  private final BindingContext context;
  private final List<Relation> operands = new ArrayList<>();

  /** The UNION whose last operand is being bound. */
  private Query.@Nullable SetOperation openUnion;

  private @Nullable SelfReference reference;

  /** The column types of the work table, once the recursive term has added a collation. */
  private @Nullable List<SqlType> collatedTypes;

  private record SelfReference(Relation initial, WorkTableScan scan, Block block) {}

  RecursiveTable(Query.CommonTable table, Scope scope) {
    this.table = table;
    this.scope = scope;
    context = scope.context();
  }

  Relation bindDefinition() {
    return QueryBinder.bindQuery(
        scope, table.query(), QueryBinder.Usage.COMPUTED, this::bindOperation);
  }

  /**
   * Binds the name of this table in the FROM clause of {@code reader}, within its own definition.
   */
  Relation bindSelfReference(Scope reader) {
    if (openUnion == null) {
      throw createInvalidReference(
          "outside the last operand of \"non-recursive term UNION [ALL] recursive term\"");
    }
    if (reference != null) {
      throw createInvalidReference("more than once");
    }
    for (Scope level = reader;
        !level.block().equals(scope.block());
        level = requireNonNull(level.parent())) {
      if (level.block().clause != Clause.FROM) {
        throw createInvalidReference("within a subquery");
      }
    }
    Relation initial =
        operands.size() == 1
            ? operands.getFirst()
            : SetOperationBinder.combineOperands(context, openUnion, operands);
    List<Column> columns =
        IntStream.range(0, initial.names().size())
            .mapToObj(
                index ->
                    context.ids.createColumn(
                        initial.names().get(index),
                        collatedTypes != null
                            ? collatedTypes.get(index)
                            : TypeCoercion.removeModifiers(
                                context.resolveUnknown(initial.values().get(index)).type())))
            .toList();
    WorkTableScan scan = new WorkTableScan(context.ids.allocateId(), columns);
    reference = new SelfReference(initial, scan, reader.block());
    return Relation.create(scan, initial.names())
        .withValues(new DomainValues(context).withCommonDomains(columns, List.of(initial.values())))
        .renameColumns(table.name(), table.columnNames());
  }

  private Relation bindOperation(Scope operandScope, Query.SetOperation operation) {
    for (Query operand : operation.operands()) {
      if (operation.operator() == Query.SetOperator.UNION
          && operands.size() == operation.operands().size() - 1) {
        openUnion = operation;
      }
      operands.add(QueryBinder.bindQuery(operandScope, operand));
    }
    while (reference != null && tryAddCollations(operation, reference)) {
      reference = null;
      operands.removeLast();
      operands.add(QueryBinder.bindQuery(operandScope, operation.operands().getLast()));
    }
    openUnion = null;
    return reference == null
        ? SetOperationBinder.combineOperands(context, operation, operands)
        : createUnion(operation, reference, operands.getLast());
  }

  /**
   * Gives the work table the collations of the recursive term, and returns whether that term must
   * be bound again. PostgreSQL refuses such a query.
   */
  private boolean tryAddCollations(Query.SetOperation operation, SelfReference self) {
    List<SqlType> commonTypes =
        SetOperationBinder.getCommonTypes(
            context, operation, List.of(self.initial(), operands.getLast()));
    List<SqlType> types = self.scan().columns().stream().map(Column::type).toList();
    collatedTypes =
        Streams.zip(types.stream(), commonTypes.stream(), SqlType::inheritCollation).toList();
    return !collatedTypes.equals(types);
  }

  private Relation createUnion(Query.SetOperation operation, SelfReference self, Relation step) {
    Query query = table.query();
    if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
      throw SqlException.createUnsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    if (self.block().grouping.hasAggregates()) {
      throw createInvalidReference("in a query level with aggregate functions");
    }
    if (!isEmptyWithoutRows(step.plan(), self.scan().workTableId(), new HashMap<>())) {
      throw createNonStrictError(step.plan(), self.scan().workTableId());
    }
    List<Relation> terms = List.of(self.initial(), step);
    List<SqlType> types = self.scan().columns().stream().map(Column::type).toList();
    checkTypes(types, SetOperationBinder.getCommonTypes(context, operation, terms));
    List<PlanNode> plans = SetOperationBinder.coerceOperands(context, terms, types);
    RecursiveUnion union =
        new RecursiveUnion(
            self.scan().workTableId(),
            plans.getFirst(),
            plans.getLast(),
            self.scan().columns().stream()
                .map(column -> context.ids.createColumn(column.name(), column.type()))
                .toList(),
            plans.stream().map(PlanNode::getOutputColumns).toList(),
            !operation.isAll());
    return Relation.create(union, self.initial().names())
        .withValues(
            new DomainValues(context)
                .withCommonDomains(
                    union.getOutputColumns(), List.of(self.initial().values(), step.values())));
  }

  private void checkTypes(List<SqlType> initialTypes, List<SqlType> commonTypes) {
    for (int index = 0; index < initialTypes.size(); index++) {
      // COLLATE "C" in the recursive term does not change the work table.
      SqlType commonType =
          TypeCoercion.removeModifiers(commonTypes.get(index))
              .inheritCollation(initialTypes.get(index));
      if (!commonType.equals(TypeCoercion.removeModifiers(initialTypes.get(index)))) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                .formatted(table.name(), index + 1, initialTypes.get(index), commonType));
      }
    }
  }

  /**
   * Returns whether {@code node} has no row if the work table has none. {@code spools} holds that
   * for the spools defined so far.
   */
  private static boolean isEmptyWithoutRows(
      PlanNode node, int workTableId, Map<Integer, Boolean> spools) {
    Predicate<PlanNode> isEmpty = input -> isEmptyWithoutRows(input, workTableId, spools);
    List<PlanNode> inputs = node.getInputs();
    JoinKind kind = findJoinKind(node);
    if (node instanceof UnionAll || kind == JoinKind.FULL) {
      return inputs.stream().allMatch(isEmpty);
    }
    if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
      return inputs.stream().anyMatch(isEmpty);
    }
    return switch (node) {
      case WorkTableScan scan -> scan.workTableId() == workTableId;
      case SpoolScan scan -> spools.getOrDefault(scan.spoolId(), false);
      case With with -> {
        spools.put(with.spoolId(), isEmpty.test(with.producer()));
        yield isEmpty.test(with.body());
      }
      case Aggregate aggregate when aggregate.keys().isEmpty() -> false;
      default -> !inputs.isEmpty() && isEmpty.test(inputs.getFirst());
    };
  }

  /** PostgreSQL forbids some of the steps that return rows for an empty work table. */
  private SqlException createNonStrictError(PlanNode step, int workTableId) {
    return isReadOptionally(step, workTableId, false)
        ? createInvalidReference("within an outer join or EXCEPT")
        : SqlException.createUnsupported(
            "a recursive term that can return rows when \"" + table.name() + "\" has none");
  }

  private static boolean isReadOptionally(PlanNode node, int workTableId, boolean isOptional) {
    if (node instanceof WorkTableScan scan) {
      return isOptional && scan.workTableId() == workTableId;
    }
    JoinKind kind = findJoinKind(node);
    boolean isRightOptional = kind == JoinKind.LEFT || kind == JoinKind.ANTI;
    return IntStream.range(0, node.getInputs().size())
        .anyMatch(
            index ->
                isReadOptionally(
                    node.getInputs().get(index),
                    workTableId,
                    isOptional || kind == JoinKind.FULL || (index == 1 && isRightOptional)));
  }

  private static @Nullable JoinKind findJoinKind(PlanNode node) {
    return switch (node) {
      case Join join -> join.kind();
      case Apply apply -> apply.kind();
      default -> null;
    };
  }

  private SqlException createInvalidReference(String position) {
    return new SqlException(
        SqlState.INVALID_RECURSION,
        "recursive reference to query \"" + table.name() + "\" must not appear " + position);
  }
}
