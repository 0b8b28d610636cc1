package dev.convoy.server.session;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs PREPARE and DEALLOCATE, and resolves EXECUTE. */
record PreparedStatementRunner(Session session, SessionObjects objects) {
  void prepareStatement(Statement.Prepare prepare, ParsedStatement parsed) {
    PreparedQuery query =
        new PreparedQuery(
            parsed.withStatement(prepare.statement()),
            prepare.parameterTypes().stream().map(Binder::resolveType).toList());
    var _ = session.analyzeQuery(query);
    objects.addPreparedQuery(prepare.name(), query);
  }

  ParsedStatement getBindableStatement(Statement.Execute execute) {
    ParsedStatement parsed = objects.getPreparedQuery(execute.name()).getParsed();
    if (parsed == null || !(parsed.statement() instanceof Statement.Bindable)) {
      throw SqlException.createUnsupported("EXECUTE of this kind of statement");
    }
    return parsed;
  }

  List<Constant> evaluateArguments(Statement.Execute execute) {
    List<SqlType> types = objects.getPreparedQuery(execute.name()).getParameterTypes();
    if (types.size() != execute.arguments().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "prepared statement \"%s\" expects %d parameters but got %d"
              .formatted(execute.name(), types.size(), execute.arguments().size()));
    }
    return session.withBinder(
        binder ->
            IntStream.range(0, types.size())
                .mapToObj(
                    index ->
                        binder.evaluateArgument(execute.arguments().get(index), types.get(index)))
                .toList());
  }

  StatementResult deallocateStatement(@Nullable String name) {
    if (name == null) {
      return StatementResult.runCommand("DEALLOCATE ALL", objects::removeAllPreparedQueries);
    }
    var _ = objects.getPreparedQuery(name);
    return StatementResult.runCommand("DEALLOCATE", () -> objects.removePreparedQuery(name));
  }
}
