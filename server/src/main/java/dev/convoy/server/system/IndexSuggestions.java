package dev.convoy.server.system;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.optimizer.planner.IndexAdvisor;
import dev.convoy.optimizer.planner.IndexAdvisor.Suggestion;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.Workload;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;

/** The table {@code convoy.index_suggestions}. */
final class IndexSuggestions {
  private IndexSuggestions() {}

  static VirtualTable<?> createTable() {
    return new VirtualTable<>("convoy", "index_suggestions", IndexSuggestions::listSuggestions)
        .addColumn("table_name", SqlType.TEXT, row -> row.table().name())
        .addColumn(
            "definition",
            SqlType.TEXT,
            row ->
                SchemaFormatter.formatCreateIndex(
                    row.table(), row.index(), SchemaFormatter::quoteName))
        .addColumn("query_count", SqlType.BIGINT, Suggestion::executionCount)
        .addColumn("duration_ms", SqlType.BIGINT, row -> Math.round(row.durationMillis()))
        .addColumn("estimated_saving_ms", SqlType.BIGINT, row -> Math.round(row.savedMillis()))
        .addColumn("estimated_bytes", SqlType.BIGINT, Suggestion::byteCount);
  }

  private static List<Suggestion> listSuggestions(SystemContext context) {
    Catalog catalog = context.snapshot().getCatalog();
    long now = SessionActivity.toMicroseconds(context.trace().getStartTime());
    EvaluationContext evaluation =
        new EvaluationContext(EvaluationContext.DEFAULT.timeZone(), now, now);
    IndexAdvisor advisor = new IndexAdvisor(catalog, context.optimizerSettings().get(), evaluation);
    // Without the system functions, binding another user's query cannot act for this session.
    Binder binder = new Binder(catalog, evaluation, SqlFunctionProvider.NONE);
    for (Workload.StatementGroup group :
        context.workload().listGroups(context.cluster().getStatus(), context.getVisibleOwner())) {
      try {
        BoundQuery query =
            (BoundQuery)
                binder.bind(
                    new Statement.Select(SqlParser.parseQuery(group.sql())),
                    group.parameters(),
                    ReadListener.NONE,
                    PolicyProvider.NONE);
        advisor.addQuery(query, group.executionCount(), group.durationNanos() / 1e6);
      } catch (SqlException _) {
        // The statement is not a query of the current user tables, or its text was truncated.
        Cancellation.checkCancellation();
      }
    }
    return advisor.getSuggestions();
  }
}
