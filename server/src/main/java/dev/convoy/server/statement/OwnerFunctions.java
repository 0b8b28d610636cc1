package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Expression;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.Securable;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.format.ObjectNames;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions of a query that runs as the role {@code ownerName}. */
record OwnerFunctions(SqlFunctionProvider functions, String ownerName)
    implements SqlFunctionProvider {
  /** REFRESH runs as the owner of its view, and any other statement as the role of the session. */
  static SqlFunctionProvider selectFunctions(StatementContext context, Statement statement) {
    SqlFunctionProvider functions = context.getSystemFunctions();
    if (!(statement instanceof Statement.Refresh refresh)) {
      return functions;
    }
    return context
        .getSearchPath()
        .findSchema(context.getCatalog(), refresh.name())
        .map(
            schema ->
                AccessCatalog.of(context.snapshot())
                    .getList(Securable.ofRelation(schema, refresh.name().name())))
        .<SqlFunctionProvider>map(list -> new OwnerFunctions(functions, list.ownerName()))
        .orElse(functions);
  }

  @Override
  public ObjectNames getObjectNames() {
    return functions.getObjectNames();
  }

  @Override
  public Optional<SqlFunction> findFunction(String name, int argumentCount) {
    return argumentCount == 0 && Set.of("current_user", "current_role", "user").contains(name)
        ? Optional.of(
            new SqlFunction(List.of(), SchemaFormatter.quoteLiteral(ownerName) + "::name"))
        : functions.findFunction(name, argumentCount);
  }

  @Override
  public @Nullable Expression findSetting(String name) {
    return functions.findSetting(name);
  }
}
