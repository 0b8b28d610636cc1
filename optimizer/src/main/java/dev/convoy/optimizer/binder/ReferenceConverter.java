package dev.convoy.optimizer.binder;

import com.google.common.collect.Lists;
import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.ObjectKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives the texts that were stored below cluster version 5 the references of a new definition, by
 * binding them as a query does. A text stays as it is if it is invalid, or if its meaning depends
 * on a search path that was not stored.
 */
public final class ReferenceConverter {
  private final Catalog catalog;
  private final Function<SearchPath, SqlFunctionProvider> functionsFactory;

  /** A text that has one meaning under both paths has no ambiguous name. */
  private final List<SearchPath> pathsOfAllSchemas;

  private final Map<String, String> convertedTexts = new HashMap<>();
  private boolean hasAmbiguousText;

  public ReferenceConverter(
      Catalog catalog, Function<SearchPath, SqlFunctionProvider> functionsFactory) {
    this.catalog = catalog;
    this.functionsFactory = functionsFactory;
    List<String> schemas =
        catalog.listMembers(ObjectKind.NO_SCHEMA).stream().map(RelationDescriptor::name).toList();
    pathsOfAllSchemas = List.of(new SearchPath(schemas), new SearchPath(Lists.reverse(schemas)));
  }

  public RelationDescriptor convertObject(RelationDescriptor object) {
    convertedTexts.clear();
    hasAmbiguousText = false;
    object.findQuery().ifPresent(this::convertQuery);
    switch (object) {
      case RelationDescriptor.Table table -> convertTable(table);
      case DomainDescriptor domain -> {
        convertDefault(domain.value());
        convertChecks(domain.createValueTable(), domain.checks());
      }
      case FunctionDescriptor function -> {
        function.parameters().forEach(this::convertDefault);
        function.findBoundBody().ifPresent(body -> convertBody(function, body));
      }
      case RelationDescriptor.View _,
          RelationDescriptor.Schema _,
          RelationDescriptor.Sequence _,
          EnumDescriptor _ -> {}
    }
    return new DefinitionRewriter(
            UnaryOperator.identity(), sql -> convertedTexts.getOrDefault(sql, sql))
        .rewriteObject(object);
  }

  /** Returns whether a text of {@code object} depends on the search path of its user. */
  boolean dependsOnSearchPath(RelationDescriptor object) {
    var _ = convertObject(object);
    return hasAmbiguousText;
  }

  private void convertTable(RelationDescriptor.Table table) {
    table.descriptor().columns().forEach(this::convertDefault);
    convertChecks(table.descriptor(), table.listConstraints(TableConstraint.Check.class));
    for (RowPolicy policy : TableConstraint.RowSecurity.of(table).policies()) {
      Stream.concat(Stream.ofNullable(policy.usingSql()), Stream.ofNullable(policy.checkSql()))
          .forEach(
              condition ->
                  convertCondition(
                      condition,
                      (context, sql) -> {
                        var _ = new RowExpressions(context, table.descriptor()).bindPolicy(sql);
                      }));
    }
  }

  private void convertChecks(TableDescriptor table, List<TableConstraint.Check> checks) {
    for (TableConstraint.Check check : checks) {
      convertCondition(
          check.conditionSql(),
          (context, sql) -> {
            var _ = new RowExpressions(context, table).bindCheck(SqlParser.parseExpression(sql));
          });
    }
  }

  private void convertCondition(String condition, BiConsumer<BindingContext, String> binding) {
    convertText(
        condition,
        pathsOfAllSchemas,
        (context, sql) -> normalizeText(context, sql, () -> binding.accept(context, sql)));
  }

  private void convertDefault(ColumnDescriptor column) {
    if (column.defaultSql() != null) {
      convertText(
          column.defaultSql(),
          pathsOfAllSchemas,
          (context, sql) -> {
            String qualified = new SequenceCalls(context).normalizeDefault(sql);
            return normalizeText(
                context,
                qualified,
                () -> TargetTable.bindDefault(context, column.withDefault(qualified)));
          });
    }
  }

  private void convertQuery(ViewDescriptor view) {
    convertText(
        view.querySql(),
        List.of(new SearchPath(view.searchedSchemas())),
        (context, sql) -> {
          context.enclosingView = view;
          return normalizeText(context, sql, () -> QueryBinder.bindText(context, sql));
        });
  }

  private void convertBody(FunctionDescriptor function, ViewDescriptor body) {
    convertText(
        body.querySql(),
        List.of(new SearchPath(body.searchedSchemas())),
        (context, sql) ->
            new FunctionInliner(Scope.createRoot(context))
                .normalizeBody(function.withBody(sql, function.body().binding()))
                .body()
                .querySql());
  }

  private static String normalizeText(BindingContext context, String sql, Runnable binding) {
    return context.textNormalizer.bindOtherText(
        () -> context.textNormalizer.makeAbsolute(sql, binding));
  }

  /** The second normalization checks that the result of the first is valid. */
  private void convertText(
      String sql, List<SearchPath> paths, BiFunction<BindingContext, String, String> normalizer) {
    List<Optional<String>> results =
        paths.stream()
            .map(
                path ->
                    StoredViews.tryBinding(
                        () -> {
                          String converted = normalizer.apply(createContext(path), sql);
                          var _ = normalizer.apply(createContext(path), converted);
                          return converted;
                        }))
            .distinct()
            .toList();
    hasAmbiguousText |= results.size() > 1;
    // Two parts of a definition can have one text, and read its literals differently.
    convertedTexts.merge(
        sql,
        results.size() == 1 ? results.getFirst().orElse(sql) : sql,
        (first, second) -> first.equals(second) ? first : sql);
  }

  private BindingContext createContext(SearchPath path) {
    BindingContext context =
        new StoredViews(catalog, functionsFactory.apply(path)).createContext(catalog);
    context.searchPath = path;
    context.skipsFunctionBodies = true;
    return context;
  }
}
