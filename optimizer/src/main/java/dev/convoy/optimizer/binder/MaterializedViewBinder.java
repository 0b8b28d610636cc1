package dev.convoy.optimizer.binder;

import com.google.common.collect.Streams;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.function.CoercionContext;
import java.util.List;

/**
 * Binds CREATE and REFRESH MATERIALIZED VIEW. Such a view is a table that also has the query of a
 * view.
 */
record MaterializedViewBinder(BindingContext context) {
  BoundStatement bindCreation(Statement.CreateMaterializedView create) {
    Statement.CreateTableAs definition = create.table();
    BoundStatement.CreateView view =
        new ViewBinder(context)
            .bindCreateView(
                new Statement.CreateView(
                    definition.name(),
                    false,
                    definition.columnNames(),
                    definition.query(),
                    create.querySql(),
                    List.of()));
    context.resetQueryCount();
    BoundStatement.CreateTable table = new DefinitionBinder(context).bindCreateTableAs(definition);
    return new BoundStatement.CreateTable(
        table.table(),
        table.ifNotExists(),
        table.rows(),
        new RelationDescriptor.Materialization(
            view.view(), view.dependencies(), definition.withData()),
        List.of(),
        List.of(),
        BoundStatement.SequenceChanges.NONE,
        List.of());
  }

  BoundStatement bindRefresh(Statement.Refresh refresh) {
    if (!(new ObjectBinder(context).getRelation(refresh.name())
            instanceof RelationDescriptor.Table view)
        || view.materialization() == null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "\"" + refresh.name() + "\" is not a materialized view");
    }
    if (refresh.isConcurrent() && !view.isPopulated()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "CONCURRENTLY cannot be used when the materialized view is not populated");
    }
    if (refresh.isConcurrent() && !refresh.withData()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
    }
    if (!refresh.withData()) {
      return new BoundStatement.Refresh(view, null);
    }
    Relation relation =
        ViewBinder.bindStoredView(context, view.findQuery().orElseThrow())
            .removeOrder()
            .projectValues(context);
    List<Expression> values =
        Streams.zip(
                relation.values().stream(),
                view.descriptor().getColumnTypes().stream(),
                (value, type) -> context.coerce(value, type, CoercionContext.ASSIGNMENT))
            .toList();
    return new BoundStatement.Refresh(
        view, Binder.createQuery(context, relation.withValues(values)));
  }
}
