package dev.convoy.optimizer.binder;

import dev.convoy.parser.StoredTexts;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import java.util.function.UnaryOperator;

/**
 * The rename of a type or function replaces its name in stored texts. A call or cast also gives
 * that name to a column or FROM item, and a body may qualify its parameters with it. So these uses
 * are first made independent of the name.
 */
public record RenamePreparation(RelationDescriptor object, RelationDescriptor renamed) {
  /** Returns the definition that {@code user} must have before the rename. */
  public RelationDescriptor prepareDefinition(RelationDescriptor user) {
    UnaryOperator<String> renameObject =
        ObjectReferences.createRewriter(object, renamed).textMapper();
    return new DefinitionRewriter(
            UnaryOperator.identity(),
            sql ->
                StoredViews.tryBinding(
                        () -> ColumnNames.keepNames(sql, renameObject.apply(sql), sql))
                    .orElse(sql))
        .rewriteObject(numberParameters(user));
  }

  private RelationDescriptor numberParameters(RelationDescriptor user) {
    if (!(user.equals(object) && user instanceof FunctionDescriptor function)
        || function.body().binding() == null) {
      return user;
    }
    String sql = function.body().querySql();
    String numbered =
        StoredTexts.numberQualifiedParameters(
            sql,
            function.functionName(),
            function.parameters().stream().map(ColumnDescriptor::name).toList());
    return function.withBody(
        ColumnNames.keepNames(sql, numbered, numbered), function.body().binding());
  }
}
