package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Query;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds WITH. Each reference starts as a SpoolScan; {@link #addDefinitions} then inlines or spools
 * the producer.
 */
final class CommonTables {
  /** A projected common table expression. */
  private record Definition(int spoolId, Relation relation, boolean isMaterialized) {
    Relation createReference(BindingContext context) {
      List<Column> producerColumns = relation.plan().getOutputColumns();
      List<Column> columns =
          producerColumns.stream()
              .map(column -> context.ids.createColumn(column.name(), column.type()))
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
          new DomainValues(context)
              .withCommonDomains(
                  columns.subList(0, relation.names().size()), List.of(relation.values())),
          order);
    }
  }

  /**
   * A name that WITH defines. Under RECURSIVE, a reference may precede or lie within its
   * definition.
   */
  final class Entry {
    private final Query.CommonTable table;
    private @Nullable RecursiveTable recursiveTable;
    private @Nullable Definition definition;

    private Entry(Query.CommonTable table) {
      this.table = table;
    }

    Relation createReference(Scope reader) {
      if (definition != null || recursiveTable == null) {
        return bindOnce(scope).createReference(reader.context());
      }
      if (!recursiveTable.equals(openTables.peek())) {
        throw SqlException.createUnsupported("mutual recursion between WITH items");
      }
      return recursiveTable.bindSelfReference(reader);
    }

    private Definition bindOnce(Scope visible) {
      if (definition == null) {
        BindingContext context = visible.context();
        Relation relation =
            bindQuery(visible)
                .renameColumns(table.name(), table.columnNames())
                .projectValues(context);
        definition =
            new Definition(
                context.ids.allocateId(), relation, Boolean.TRUE.equals(table.isMaterialized()));
        definitions.add(definition);
        context.properties.registerSpool(definition.spoolId(), relation.plan());
      }
      return definition;
    }

    private Relation bindQuery(Scope visible) {
      if (!table.isRecursive()) {
        return QueryBinder.bindQuery(visible, table.query());
      }
      recursiveTable = new RecursiveTable(table, visible);
      openTables.push(recursiveTable);
      Relation relation = recursiveTable.bindDefinition();
      openTables.pop();
      return relation;
    }
  }

  private static final int MAX_DEFINITION_COUNT = 500;

  /** Each definition follows those that it reads. */
  private final List<Definition> definitions = new ArrayList<>();

  /** The entries of WITH RECURSIVE that are being bound, innermost first. */
  private final Deque<RecursiveTable> openTables = new ArrayDeque<>();

  private final Scope scope;

  CommonTables(Scope outerScope, List<Query.CommonTable> tables) {
    if (tables.size() > MAX_DEFINITION_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "WITH has " + tables.size() + " queries; the limit is " + MAX_DEFINITION_COUNT);
    }
    Set<String> names = new HashSet<>();
    Map<Entry, Scope> precedingScopes = new LinkedHashMap<>();
    Scope current = outerScope;
    for (Query.CommonTable table : tables) {
      if (!names.add(table.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + table.name() + "\" specified more than once");
      }
      Entry entry = new Entry(table);
      precedingScopes.put(entry, current);
      current = current.addCommonTable(table.name(), entry);
    }
    scope = current;
    precedingScopes.forEach(
        (entry, preceding) -> entry.bindOnce(entry.table.isRecursive() ? scope : preceding));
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
    for (Definition definition : definitions.reversed()) {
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

  /**
   * Raises 0A000 for a volatile definition that PostgreSQL evaluates once, and that a correlated
   * subquery of {@code plan} would evaluate for each outer row.
   */
  static void rejectRepeatedDefinitions(
      PlanProperties properties, PlanNode plan, boolean isRepeated) {
    if (isRepeated
        && plan instanceof With with
        && properties.isVolatile(with.producer())
        && !properties.isCorrelated(with.producer())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an uncorrelated volatile WITH query inside a correlated subquery is not supported; define it outside the subquery");
    }
    if (plan instanceof Apply apply) {
      rejectRepeatedDefinitions(properties, apply.left(), isRepeated);
      rejectRepeatedDefinitions(properties, apply.right(), properties.isCorrelated(apply.right()));
    } else {
      plan.getInputs().forEach(input -> rejectRepeatedDefinitions(properties, input, isRepeated));
    }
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
