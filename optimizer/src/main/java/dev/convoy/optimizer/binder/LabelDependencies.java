package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.InList;
import dev.convoy.types.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides whether a change of an enum changes the rows that the predicate of an index selects. */
public final class LabelDependencies {
  private LabelDependencies() {}

  /**
   * Returns whether {@code index} of {@code table} is wrong once {@code previous} has become {@code
   * changed}.
   */
  public static boolean isOutdated(
      RelationDescriptor.Table table,
      IndexDescriptor index,
      EnumDescriptor previous,
      EnumDescriptor changed) {
    Expression before = findPredicate(table, index).orElse(null);
    if (before == null) {
      return false;
    }
    DefinitionRewriter rewriter = ObjectReferences.createRewriter(previous, changed);
    Expression after =
        findPredicate(
                (RelationDescriptor.Table) rewriter.rewriteObject(table),
                rewriter.rewriteIndex(index))
            .orElse(null);
    boolean renamesLabel =
        !Set.copyOf(changed.type().labels()).containsAll(previous.type().labels());
    // Binding has already evaluated the parts without a column.
    return after == null
        || !Arrays.deepEquals(streamConstants(before).toArray(), streamConstants(after).toArray())
        || Expressions.containsMatch(
            before,
            node ->
                usesEnum(node, previous)
                    && ((node instanceof Call call && call.function().name().startsWith("enum_"))
                        || (renamesLabel && convertsLabels(node))));
  }

  private static Optional<Expression> findPredicate(
      RelationDescriptor.Table table, IndexDescriptor index) {
    IdAllocator ids = new IdAllocator();
    List<Column> columns =
        table.descriptor().columns().stream()
            .map(column -> ids.createColumn(column.name(), column.type()))
            .toList();
    return index.getWrittenPredicate() == null
        ? Optional.empty()
        : StoredViews.tryBinding(
            () -> IndexBinder.bindStoredPredicate(table.descriptor(), index, columns));
  }

  /** The value of an enum constant is its sort key, which no change affects. */
  private static Stream<Object> streamConstants(Expression node) {
    return switch (node) {
      case Constant constant -> Stream.ofNullable(constant.value());
      case InList(Expression operand, List<Constant> values) ->
          Stream.concat(Stream.of(operand), values.stream())
              .flatMap(LabelDependencies::streamConstants);
      default -> node.getOperands().stream().flatMap(LabelDependencies::streamConstants);
    };
  }

  private static boolean usesEnum(Expression node, EnumDescriptor type) {
    return streamTypes(node).anyMatch(used -> used.hasSameEnum(SqlType.createEnum(type.type())));
  }

  /** Applies to a node that uses an enum. Each conversion of a label involves text or JSON. */
  private static boolean convertsLabels(Expression node) {
    return (node instanceof Call || node instanceof Cast)
        && streamTypes(node)
            .anyMatch(
                type ->
                    type.enumType() == null && !type.isInteger() && !type.equals(SqlType.BOOLEAN));
  }

  private static Stream<SqlType> streamTypes(Expression node) {
    return Stream.concat(Stream.of(node), node.getOperands().stream())
        .map(value -> value.type().getScalarType());
  }
}
