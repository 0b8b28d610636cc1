package dev.convoy.server.warmup;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.server.security.Role;
import dev.convoy.server.session.Portal;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.server.session.Successor;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.StatementResult;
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
import java.util.stream.IntStream;

/** A session without a connection, which formats its results and discards them. */
final class ScratchClient implements ClientChannel, AutoCloseable {
  private final Session session;
  private final ByteWriter output = new ByteWriter();

  ScratchClient(NodeServices node) {
    session =
        new Session(
            node,
            node.sessions().register(Role.ADMINISTRATOR, "", () -> {}),
            Settings.DEFAULTS,
            this);
  }

  void runStatement(String sql) {
    for (ParsedStatement statement : session.parseStatements(sql)) {
      try (Portal portal =
          new Portal(new PreparedQuery(statement, List.of()), List.of(), List.of())) {
        if (session.startPortal(portal, Successor.SYNC) instanceof StatementResult.Rows) {
          formatRows(portal.fetchRows(Long.MAX_VALUE, true));
        }
      }
      session.synchronize();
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
      for (int column = 0; column < batch.getColumnCount(); column++) {
        FlatVector vector = batch.getVector(column).flatten();
        ValueWriter writer = TextFormat.createWriter(vector.getType(), EvaluationContext.DEFAULT);
        output.clear();
        IntStream.range(0, batch.getRowCount())
            .filter(row -> !vector.isNull(row))
            .forEach(row -> writer.writeValue(vector, row, output));
      }
    }
  }
}
