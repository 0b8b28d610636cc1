package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Query;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Binds WITH. Each reference starts as a SpoolScan; {@link #addDefinitions} then inlines or spools
 * the producer.
 */
final class CommonTables {
  /** A projected common table expression. */
  record Definition(int spoolId, Relation relation, boolean isMaterialized) {
    Relation createReference(IdAllocator ids) {
      List<Column> producerColumns = relation.plan().getOutputColumns();
      List<Column> columns =
          producerColumns.stream()
              .map(column -> ids.createColumn(column.name(), column.type()))
              .toList();
      List<SortKey> order =
          relation.order().stream()
              .map(
                  key ->
                      new SortKey(
                          columns.get(producerColumns.indexOf(key.column())),
                          key.isDescending(),
                          key.isNullsFirst()))
              .toList();
      return new Relation(
          new SpoolScan(spoolId, columns, producerColumns),
          relation.names(),
          List.copyOf(columns.subList(0, relation.names().size())),
          order);
    }
  }

  private static final int MAX_DEFINITION_COUNT = 500;

  private final Map<String, Definition> definitions = new LinkedHashMap<>();
  private final Scope scope;

  CommonTables(Scope outerScope, List<Query.CommonTable> tables) {
    if (tables.size() > MAX_DEFINITION_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "WITH has " + tables.size() + " queries; the limit is " + MAX_DEFINITION_COUNT);
    }
    BindingContext context = outerScope.context();
    Scope current = outerScope;
    for (Query.CommonTable table : tables) {
      Relation relation =
          QueryBinder.bindQuery(current, table.query())
              .renameColumns(table.name(), table.columnNames())
              .projectValues(context);
      Definition definition =
          new Definition(
              context.ids.allocateId(), relation, Boolean.TRUE.equals(table.isMaterialized()));
      if (definitions.put(table.name(), definition) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + table.name() + "\" specified more than once");
      }
      context.properties.registerSpool(definition.spoolId(), relation.plan());
      current = current.addCommonTable(table.name(), definition);
    }
    scope = current;
  }

  /** Returns the scope in which the definitions are visible. */
  Scope getScope() {
    return scope;
  }

  /**
   * Drops the unreferenced definitions, inlines the non-volatile ones that {@code body} reads once,
   * and spools the others.
   */
  PlanNode addDefinitions(PlanNode body) {
    PlanNode plan = body;
    for (Definition definition : List.copyOf(definitions.values()).reversed()) {
      PlanNode producer = definition.relation().plan();
      int referenceCount = countReferences(plan, definition.spoolId());
      if (referenceCount == 1
          && !definition.isMaterialized()
          && !scope.context().properties.isVolatile(producer)) {
        plan = inlineProducer(plan, definition.spoolId(), producer);
      } else if (referenceCount > 0) {
        plan = new With(definition.spoolId(), producer, plan);
      }
    }
    return plan;
  }

  private static int countReferences(PlanNode plan, int spoolId) {
    int count = plan instanceof SpoolScan scan && scan.spoolId() == spoolId ? 1 : 0;
    for (PlanNode input : plan.getInputs()) {
      count += countReferences(input, spoolId);
    }
    return count;
  }

  private static PlanNode inlineProducer(PlanNode plan, int spoolId, PlanNode producer) {
    if (plan instanceof SpoolScan scan && scan.spoolId() == spoolId) {
      return new Project(
          producer,
          IntStream.range(0, scan.columns().size())
              .mapToObj(
                  index ->
                      new Assignment(scan.columns().get(index), scan.producerColumns().get(index)))
              .toList());
    }
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : plan.getInputs()) {
      inputs.add(inlineProducer(input, spoolId, producer));
    }
    return plan.withInputs(List.copyOf(inputs));
  }
}
