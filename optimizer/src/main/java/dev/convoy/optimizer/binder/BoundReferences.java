package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The objects to which the binder has bound one stored definition. As in PostgreSQL, they exclude
 * what is looked up by name at each call: the names of a quoted body, and a sequence whose name is
 * a text value.
 */
public final class BoundReferences {
  /** Only a text with a match is parsed. */
  private static final Pattern SEQUENCE_FUNCTION = Pattern.compile("(?i)(?:next|curr|set)val");

  private final Catalog catalog;
  private final RelationDescriptor object;
  private final Set<Long> objectIds = new TreeSet<>();
  private boolean hasUntrackedReferences;

  public BoundReferences(Catalog catalog, RelationDescriptor object) {
    this.catalog = catalog;
    this.object = object;
    hasUntrackedReferences =
        object instanceof FunctionDescriptor function && function.findBoundBody().isEmpty();
    objectIds.addAll(object.listDependencyIds());
    // The columns of a materialized view take their types from its query.
    RelationDescriptor definition =
        object
            .findQuery()
            .<RelationDescriptor>map(
                query -> new RelationDescriptor.View(object.relationId(), query, List.of()))
            .orElse(object);
    addObjects(ObjectReferences.of(definition));
    DefinitionRewriter visitor =
        new DefinitionRewriter(
            UnaryOperator.identity(),
            sql -> {
              addSequences(sql);
              return sql;
            });
    var _ = visitor.rewriteObject(definition);
    if (object instanceof RelationDescriptor.Table table && table.materialization() == null) {
      for (IndexDescriptor index : catalog.getIndexes(table.descriptor().tableId())) {
        addObjects(ObjectReferences.of(index));
      }
    }
    objectIds.remove(object.relationId());
  }

  public List<Long> listObjectIds() {
    return List.copyOf(objectIds);
  }

  public boolean hasUntrackedReferences() {
    return hasUntrackedReferences;
  }

  private void addObjects(ObjectReferences references) {
    references.listObjects(catalog).forEach(used -> objectIds.add(used.relationId()));
  }

  /** {@code sql} is an expression or a query. */
  private void addSequences(String sql) {
    if (!SEQUENCE_FUNCTION.matcher(sql).find()) {
      return;
    }
    boolean isComplete =
        StoredViews.tryBinding(
                () ->
                    SyntaxTrees.streamNodes(
                                SqlParser.parseExpression("(" + sql + "\n)"),
                                Term.FunctionCall.class)
                            .filter(SequenceCalls::isSequenceCall)
                            .filter(call -> !tryAddSequence(call, sql))
                            .count()
                        == 0)
            .orElse(false);
    hasUntrackedReferences |= !isComplete;
  }

  private boolean tryAddSequence(Term.FunctionCall call, String sql) {
    Optional<String> literal = SequenceCalls.findLiteral(call.arguments().getFirst());
    if (StoredViews.findText(object).filter(text -> text.querySql().equals(sql)).isPresent()) {
      // The stored edges of a query have its sequences, whose names may have changed.
      return literal.isPresent();
    }
    Optional<RelationDescriptor.Sequence> sequence =
        literal
            .map(QualifiedName::parse)
            .filter(name -> name.schema() != null)
            .flatMap(name -> catalog.findSequence(name.getSchema(), name.name()));
    sequence.ifPresent(found -> objectIds.add(found.relationId()));
    return sequence.isPresent();
  }
}
