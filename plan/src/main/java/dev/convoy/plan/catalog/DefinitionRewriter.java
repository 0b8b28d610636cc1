package dev.convoy.plan.catalog;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps each column and each stored expression or view query of a definition. It omits a function
 * body that is bound by name at each call.
 */
public record DefinitionRewriter(
    UnaryOperator<ColumnDescriptor> columnMapper, UnaryOperator<String> textMapper) {
  public RelationDescriptor rewriteObject(RelationDescriptor object) {
    return switch (object) {
      case RelationDescriptor.Schema _, RelationDescriptor.Sequence _, EnumDescriptor _ -> object;
      case RelationDescriptor.View view ->
          new RelationDescriptor.View(
              view.relationId(), rewriteView(view.descriptor()), view.dependencies());
      case RelationDescriptor.Table table ->
          new RelationDescriptor.Table(
              table.relationId(),
              rewriteTable(table.descriptor()),
              table.droppedColumnIds(),
              table
                  .findQuery()
                  .map(
                      query ->
                          new RelationDescriptor.Materialization(
                              rewriteView(query), table.dependencies(), table.isPopulated()))
                  .orElse(null),
              table.constraints().stream().map(this::rewriteConstraint).toList());
      case DomainDescriptor domain ->
          domain.withRules(
              rewriteColumn(domain.value()),
              domain.checks().stream().map(this::rewriteCheck).toList());
      case FunctionDescriptor function ->
          new FunctionDescriptor(
              function.relationId(),
              function.schema(),
              function.functionName(),
              rewriteColumns(function.parameters()),
              rewriteColumns(function.results()),
              function.returnsSet(),
              function
                  .findBoundBody()
                  .map(
                      body ->
                          function.withBody(
                              textMapper.apply(body.querySql()), function.body().binding()))
                  .orElse(function)
                  .body());
    };
  }

  public IndexDescriptor rewriteIndex(IndexDescriptor index) {
    IndexDescriptor changed = index.withStorage(index.tableId(), rewriteTable(index.storage()));
    return index.predicateSql() == null
        ? changed
        : changed.withPredicate(textMapper.apply(index.predicateSql()));
  }

  private TableDescriptor rewriteTable(TableDescriptor table) {
    return table.withColumns(rewriteColumns(table.columns()));
  }

  private List<ColumnDescriptor> rewriteColumns(List<ColumnDescriptor> columns) {
    return columns.stream().map(this::rewriteColumn).toList();
  }

  private ColumnDescriptor rewriteColumn(ColumnDescriptor column) {
    return columnMapper.apply(column).withDefault(rewriteText(column.defaultSql()));
  }

  private @Nullable String rewriteText(@Nullable String sql) {
    return sql == null ? null : textMapper.apply(sql);
  }

  private ViewDescriptor rewriteView(ViewDescriptor view) {
    return new ViewDescriptor(
        view.schema(),
        view.name(),
        view.columnNames(),
        textMapper.apply(view.querySql()),
        view.searchedSchemas(),
        view.references(),
        view.isSecurityBarrier(),
        view.mergesNamesAsText());
  }

  private TableConstraint rewriteConstraint(TableConstraint constraint) {
    return switch (constraint) {
      case TableConstraint.ForeignKey key -> key;
      case TableConstraint.Check check -> rewriteCheck(check);
      case TableConstraint.RowSecurity security ->
          security.withPolicies(security.policies().stream().map(this::rewritePolicy));
    };
  }

  private TableConstraint.Check rewriteCheck(TableConstraint.Check check) {
    return new TableConstraint.Check(
        check.constraintId(),
        check.name(),
        textMapper.apply(check.conditionSql()),
        check.isValidated());
  }

  private RowPolicy rewritePolicy(RowPolicy policy) {
    return new RowPolicy(
        policy.name(),
        policy.isPermissive(),
        policy.command(),
        policy.roleNames(),
        rewriteText(policy.usingSql()),
        rewriteText(policy.checkSql()),
        policy.dependencies().stream().map(this::rewriteDependency).toList());
  }

  private RowPolicy.Dependency rewriteDependency(RowPolicy.Dependency dependency) {
    return new RowPolicy.Dependency(
        dependency.relationId(),
        dependency.schema(),
        dependency.name(),
        dependency.names(),
        dependency.columnIds(),
        dependency.columnTypes().stream()
            .map(type -> columnMapper.apply(new ColumnDescriptor("", type, true, null)).type())
            .toList());
  }
}
