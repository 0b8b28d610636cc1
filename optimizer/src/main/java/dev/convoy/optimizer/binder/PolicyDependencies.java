package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.function.StringFunctions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the relations and names on which the subqueries of one policy depend. */
final class PolicyDependencies {
  private static final String QUERY_PREFIX = "SELECT ";

  private final BindingContext context;
  private final TableDescriptor table;
  private final Set<RelationDescriptor> relations = new LinkedHashSet<>();
  private final Set<String> names = new TreeSet<>();

  PolicyDependencies(BindingContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
  }

  /** Adds the condition {@code sql}, and returns it with a schema in each relation name. */
  @Nullable String qualifyRelations(@Nullable String sql) {
    if (sql == null) {
      return null;
    }
    Term condition = SqlParser.parseExpression(sql);
    SyntaxTrees.streamNodes(condition, Term.Name.class)
        .forEach(name -> names.add(name.parts().getLast()));
    if (!RowExpressions.containsQuery(condition)) {
      return sql;
    }
    if (SyntaxTrees.streamNodes(condition, Record.class).anyMatch(PolicyDependencies::hidesNames)) {
      throw SqlException.createUnsupported(
          "WITH, *, NATURAL, JOIN USING or a column alias list in a policy expression");
    }
    addRelation(new QualifiedName(table.schema(), table.name()));
    ObjectReferences.listNames(sql).stream()
        .flatMap(name -> name.listObjects(context.catalog).stream())
        .filter(FunctionDescriptor.class::isInstance)
        .flatMap(
            function ->
                ResultTables.findName(context.catalog, (FunctionDescriptor) function).stream())
        .forEach(this::addRelation);
    return SqlParser.replaceRelationNames(
            QUERY_PREFIX + sql,
            written -> {
              QualifiedName name =
                  context
                      .resolveName(written)
                      .orElseThrow(() -> BindingContext.createUndefinedRelation(written));
              addRelation(name);
              return StringFunctions.quoteIdentifier(name.getSchema())
                  + "."
                  + StringFunctions.quoteIdentifier(name.name());
            })
        .substring(QUERY_PREFIX.length());
  }

  List<RowPolicy.Dependency> listDependencies() {
    return relations.stream()
        .map(relation -> RowPolicy.Dependency.of(relation, List.copyOf(names)))
        .toList();
  }

  private void addRelation(QualifiedName name) {
    context
        .catalog
        .findRelation(name.getSchema(), name.name())
        .ifPresent(
            relation -> {
              if (!SchemaNames.isUserSchema(relation.schema())) {
                throw SqlException.createUnsupported("a temporary table in a policy expression");
              }
              relations.add(relation);
            });
  }

  /**
   * Returns whether {@code node} uses columns or relations that the names of the text do not show.
   */
  private static boolean hidesNames(Record node) {
    return switch (node) {
      case Query.CommonTable _, Term.Star _ -> true;
      case FromItem.Alias alias -> !alias.columnNames().isEmpty();
      case FromItem.Joined join -> join.isNatural() || !join.usingColumns().isEmpty();
      default -> false;
    };
  }
}
