package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.DomainParameters;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs PREPARE and DEALLOCATE, and resolves EXECUTE. */
record PreparedStatementRunner(
    Session session, SessionObjects objects, StatementContexts contexts) {
  void prepareStatement(Statement.Prepare prepare, ParsedStatement parsed) {
    PreparedQuery query =
        new PreparedQuery(
            parsed.withStatement(prepare.statement()),
            new DeclaredParameters(
                session.withBinder(
                    binder ->
                        prepare.parameterTypes().stream()
                            .map(binder::resolveParameterType)
                            .toList())));
    query.setDefinitionContext(session);
    var _ = session.analyzeQuery(query);
    objects.addPreparedQuery(prepare.name(), query);
  }

  ParsedStatement getBindableStatement(Statement.Execute execute) {
    PreparedQuery query = objects.getPreparedQuery(execute.name());
    ParsedStatement parsed = query.getParsed();
    if (parsed == null || !(parsed.statement() instanceof Statement.Bindable)) {
      throw SqlException.createUnsupported("EXECUTE of this kind of statement");
    }
    return getExecutableStatement(query);
  }

  /** Returns the statement of {@code query}, whose time literals ignore a later SET TIME ZONE. */
  ParsedStatement getExecutableStatement(PreparedQuery query) {
    ParsedStatement parsed = getStatementWithDomains(query);
    return query.getStatementForZone(
        session,
        contexts::haveEqualSearchPaths,
        context -> makeLiteralsAbsolute(query, parsed.sql(), context));
  }

  /** See {@link DomainParameters}. */
  ParsedStatement getStatementWithDomains(PreparedQuery query) {
    return query.getStatementWithDomains(
        domains -> {
          ParsedStatement parsed = requireNonNull(query.getParsed());
          try (Snapshot snapshot = contexts.acquireCatalogSnapshot()) {
            return DomainParameters.addCasts(snapshot.getCatalog(), parsed, domains)
                .map(this::parsePreparedText)
                .orElse(parsed);
          }
        });
  }

  /** Returns the parameters of {@code portal}, whose times ignore a SET TIME ZONE after Bind. */
  List<Constant> getExecutableParameters(Portal portal) {
    List<Constant> parameters = portal.getParameters();
    EvaluationContext context = portal.getBindContext();
    if (context == null
        || context.timeZone().equals(session.getSettings().getValue(Setting.TIME_ZONE))
        || parameters.stream().noneMatch(value -> value.type().equals(SqlType.UNKNOWN))) {
      return parameters;
    }
    var _ = session.analyzeQuery(portal.getQuery());
    return IntStream.range(0, parameters.size())
        .mapToObj(
            index -> {
              SqlType type = portal.getQuery().getParameterType(index);
              return type.getScalarType().equals(SqlType.TIMESTAMPTZ)
                      && parameters.get(index) instanceof Constant(_, String text)
                  ? new Constant(type, TextFormat.parse(type, text, context))
                  : parameters.get(index);
            })
        .toList();
  }

  private ParsedStatement makeLiteralsAbsolute(
      PreparedQuery query, String sql, EvaluationContext context) {
    // The offsets of literals must refer to this statement's text, not to a whole query message.
    ParsedStatement parsed = parsePreparedText(sql);
    if (!(getInnermostStatement(parsed.statement()) instanceof Statement.Bindable statement)) {
      return parsed;
    }
    return parsePreparedText(
        session.withBinder(
            context,
            binder ->
                binder.makeLiteralsAbsolute(parsed.sql(), statement, query.getParameterTypes())));
  }

  private ParsedStatement parsePreparedText(String sql) {
    ParsedStatement parsed = session.parseStatements(sql).getFirst();
    return parsed.statement() instanceof Statement.Prepare prepare
        ? parsed.withStatement(prepare.statement())
        : parsed;
  }

  private static Statement getInnermostStatement(Statement statement) {
    return switch (statement) {
      case Statement.Explain explain -> explain.statement();
      case Statement.DeclareCursor declare -> declare.query();
      default -> statement;
    };
  }

  List<Constant> evaluateArguments(Statement.Execute execute) {
    PreparedQuery query = objects.getPreparedQuery(execute.name());
    List<SqlType> types = query.getParameterTypes();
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
                    index -> {
                      Constant value =
                          binder.evaluateArgument(
                              execute.arguments().get(index), binder.refreshType(types.get(index)));
                      return query
                          .findDomainDeclaration(index)
                          .map(declaration -> binder.convertToDomain(value, declaration))
                          .orElse(value);
                    })
                .toList());
  }

  StatementResult deallocateStatement(@Nullable String name) {
    if (name == null) {
      return StatementResult.runCommand("DEALLOCATE ALL", objects::removeNamedPreparedQueries);
    }
    var _ = objects.getPreparedQuery(name);
    return StatementResult.runCommand("DEALLOCATE", () -> objects.removePreparedQuery(name));
  }
}
