package dev.convoy.server.warmup;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.copy.Tuples;
import dev.convoy.server.session.Portal;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.server.session.Successor;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.io.InputStream;
import java.util.List;

/** A session without a connection, which formats its results and discards them. */
final class ScratchClient implements ClientChannel, AutoCloseable {
  private final Session session;
  private final ByteWriter output = new ByteWriter();

  ScratchClient(NodeServices node) {
    this(node, SessionActivity.createForWarmUp(node.nodeId()));
  }

  ScratchClient(NodeServices node, SessionActivity activity) {
    session = new Session(node, activity, Settings.DEFAULTS, this);
  }

  void runStatement(String sql) {
    session.parseStatements(sql).forEach(statement -> runStatement(statement, List.of()));
  }

  private void runStatement(ParsedStatement statement, List<Constant> parameters) {
    PreparedQuery prepared =
        new PreparedQuery(statement, parameters.stream().map(Constant::type).toList());
    try (Portal portal = new Portal(prepared, parameters, List.of())) {
      if (session.startPortal(portal, Successor.SYNC) instanceof StatementResult.Rows) {
        formatRows(portal.fetchRows(Long.MAX_VALUE, true));
      }
    }
    session.synchronize();
  }

  /**
   * Runs {@code query} on {@code node} as its role if it is a SELECT, and returns whether it
   * succeeded. Its tables may have been dropped since it was saved.
   */
  static boolean replayQuery(NodeServices node, RecentQueries.Query query) {
    // SET ROLE would ignore this name, which an earlier release allowed.
    if (query.roleName() == null || query.roleName().equals("none")) {
      return false;
    }
    try (ScratchClient client = new ScratchClient(node)) {
      client.runStatement(
          "SET default_transaction_read_only = on; SET statement_timeout = '5s'; SET convoy.enable_cache = off");
      client.runStatement("SET ROLE " + SchemaFormatter.quoteName(query.roleName()));
      List<ParsedStatement> statements = client.session.parseStatements(query.sql());
      if (statements.size() != 1
          || !(statements.getFirst().statement() instanceof Statement.Select)) {
        return false;
      }
      client.runStatement(statements.getFirst(), query.parameters());
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  @Override
  public void sendNotice(SqlState state, String message) {}

  @Override
  public InputStream openCopyInput(int columnCount, boolean isBinary) {
    return InputStream.nullInputStream();
  }

  @Override
  public void close() {
    session.close();
  }

  private void formatRows(BatchSource source) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      FlatVector[] vectors = Tuples.flattenVectors(batch);
      ValueWriter[] writers =
          batch.getTypes().stream()
              .map(type -> TextFormat.createWriter(type, EvaluationContext.DEFAULT))
              .toArray(ValueWriter[]::new);
      output.clear();
      for (int row = 0; row < batch.getRowCount(); row++) {
        Tuples.writeTuple(vectors, writers, row, output);
      }
    }
  }
}
