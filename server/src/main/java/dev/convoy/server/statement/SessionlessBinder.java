package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Binds queries whose plans serve other sessions. It checks no privileges. */
final class SessionlessBinder {
  private SessionlessBinder() {}

  /** {@code functions} must read no session. Adds the statement's relations to {@code reads}. */
  static BoundQuery bindSelect(
      Statement.Select statement,
      List<? extends Expression> parameters,
      SqlFunctionProvider functions,
      Map<RelationRead, List<RowPolicy>> policies,
      Catalog catalog,
      SearchPath searchPath,
      EvaluationContext evaluation,
      Set<RelationRead> reads) {
    return (BoundQuery)
        new Binder(catalog, searchPath, evaluation, functions)
            .bind(
                statement,
                parameters,
                (schema, name, view) -> reads.add(new RelationRead(schema, name, view)),
                (schema, name, view) ->
                    Optional.ofNullable(policies.get(new RelationRead(schema, name, view))));
  }
}
