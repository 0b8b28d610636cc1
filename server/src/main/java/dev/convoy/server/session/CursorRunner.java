package dev.convoy.server.session;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs DECLARE, FETCH, MOVE and CLOSE. */
record CursorRunner(Session session, SessionObjects objects, TransactionState transactions) {
  void declareCursor(
      Statement.DeclareCursor declare, ParsedStatement parsed, List<Constant> parameters) {
    transactions.checkInBlock("DECLARE CURSOR");
    Portal cursor =
        new Portal(
            new PreparedQuery(parsed.withStatement(declare.query()), List.of()),
            parameters,
            List.of());
    objects.addPortal(declare.name(), cursor);
    var _ = session.startPortal(cursor, Successor.UNKNOWN);
  }

  StatementResult fetchRows(Statement.Fetch fetch) {
    Portal cursor = objects.getPortal(fetch.name());
    if (!(cursor.getResult() instanceof StatementResult.Rows rows)) {
      throw SqlException.createUnsupported("FETCH from a portal that is not a started query");
    }
    BatchSource source =
        fetch.rowCount() == 0
            ? cursor.fetchCurrentRow()
            : fetch.isMove()
                ? cursor.fetchRows(fetch.rowCount(), false)
                : cursor.startFetch(fetch.rowCount());
    if (!fetch.isMove()) {
      // The labels of an enum may have been renamed since DECLARE.
      ResultColumns columns = rows.columns();
      List<SqlType> types = columns.types().stream().map(session::refreshType).toList();
      return new StatementResult.Rows(
          new ResultColumns(columns.names(), types, columns.declaredTypes(), columns.elementOids()),
          source,
          rows.objectNames(),
          rowCount -> "FETCH " + rowCount);
    }
    long rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      rowCount += batch.getRowCount();
    }
    return new StatementResult.Command("MOVE " + rowCount);
  }

  void closeCursor(@Nullable String name) {
    if (name == null) {
      objects.closeAllPortals();
    } else {
      var _ = objects.getPortal(name);
      objects.closeCursor(name);
    }
  }
}
