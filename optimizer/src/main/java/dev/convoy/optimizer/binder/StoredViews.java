package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers questions about the views of a catalog, by binding their text. A converted catalog may
 * have a view that is invalid, which means that its text no longer binds.
 */
public final class StoredViews {
  /** The SQLSTATE classes of errors that do not depend on a view's definition. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "40", "53", "57");

  private final Catalog catalog;
  private final SqlFunctionProvider functions;

  public StoredViews(Catalog catalog, SqlFunctionProvider functions) {
    this.catalog = catalog;
    this.functions = functions;
  }

  StoredViews(BindingContext context) {
    this(context.catalog, context.functions);
  }

  /**
   * Returns the types of the columns of {@code view} without derived modifiers, or nothing if it is
   * invalid.
   */
  public Optional<List<SqlType>> findColumnTypes(ViewDescriptor view) {
    BindingContext context = createContext(catalog);
    return tryBinding(() -> bindView(context, view))
        .map(
            relation ->
                DeclaredModifiers.getDeclaredTypes(context, relation.plan())
                    .subList(0, relation.values().size()));
  }

  /**
   * Returns the names that the columns of {@code view} have in its query, if the view is valid and
   * omits other columns of that query.
   */
  public Optional<List<String>> findSelectedNames(ViewDescriptor view) {
    List<String> names = view.columnNames();
    return tryBinding(() -> ViewBinder.bindStoredText(createContext(catalog), view).names())
        .filter(queryNames -> queryNames.size() > names.size() && findColumnTypes(view).isPresent())
        .map(
            queryNames ->
                queryNames.containsAll(names) ? names : queryNames.subList(0, names.size()));
  }

  /**
   * Returns the relations and columns that the text of {@code view} uses, or nothing if it is
   * invalid. Its stored edges may be a superset.
   */
  public Optional<List<RelationDescriptor.Dependency>> findDependencies(ViewDescriptor view) {
    BindingContext context = createContext(catalog);
    ViewDependencies dependencies = ViewDependencies.startCollecting(context, view);
    return tryBinding(() -> bindView(context, view)).map(_ -> dependencies.listDependencies());
  }

  /** Returns whether {@link ViewDescriptor#NAMES_AS_TEXT_OPTION} affects {@code view}. */
  public boolean needsNamesAsText(ViewDescriptor view) {
    BindingContext context = createContext(catalog);
    return view.hasNamesAsText(catalog)
        && tryBinding(() -> bindView(context, view)).isPresent()
        && context.factory.hasMergedNamesAsText();
  }

  /** Returns the other objects that depend on one of the distinct {@code roots}, at any depth. */
  public List<RelationDescriptor> listDependents(List<RelationDescriptor> roots) {
    return new DependencyGraph(catalog)
            .addDependents(
                roots,
                (dependent, relation) ->
                    DropBinder.isUsedInExpressions(relation)
                        ? !DropBinder.survivesDrop(dependent, relation)
                        : listDependencyIds(dependent).contains(relation.relationId()))
            .stream()
            .skip(roots.size())
            .toList();
  }

  /**
   * Returns the objects whose own definitions use the column of {@code relation} at {@code
   * ordinal}.
   */
  List<RelationDescriptor> listColumnDependents(RelationDescriptor relation, int ordinal) {
    int columnId = relation.columnIds().get(ordinal);
    return new DependencyGraph(catalog)
        .findRelations(catalog.listDependentIds(relation.relationId())).stream()
            .filter(
                dependent ->
                    dependent
                        .findQuery()
                        .flatMap(this::findDependencies)
                        .orElse(dependent.dependencies())
                        .stream()
                        .anyMatch(
                            edge ->
                                edge.relationId() == relation.relationId()
                                    && edge.columnIds().contains(columnId)))
            .toList();
  }

  /**
   * Returns the valid views and functions of {@code relation} that could not be bound if it had the
   * definition {@code draft}.
   */
  List<RelationDescriptor> listInvalidatedViews(
      RelationDescriptor relation, TableDescriptor draft) {
    StoredViews changed = new StoredViews(new DraftCatalog(catalog, draft), functions);
    return new DependencyGraph(catalog)
        .findRelations(catalog.listDependentIds(relation.relationId())).stream()
            .filter(dependent -> isValid(dependent) && !changed.isValid(dependent))
            .toList();
  }

  private boolean isValid(RelationDescriptor dependent) {
    if (dependent instanceof FunctionDescriptor function) {
      BindingContext context = createContext(catalog);
      return tryBinding(
              () -> {
                new FunctionInliner(Scope.createRoot(context))
                    .checkBody(FunctionInvocation.createWithColumns(context, function));
                return function;
              })
          .isPresent();
    }
    return dependent.findQuery().flatMap(this::findColumnTypes).isPresent();
  }

  /**
   * Returns a query with the current names that has the meaning of {@code view} under {@code
   * searchPath}.
   */
  public String formatQuery(ViewDescriptor view, SearchPath searchPath) {
    return new ViewFormatter(new ViewNames(catalog, view), searchPath).formatQuery();
  }

  /** As {@link #formatQuery}, under the search path of the function that has {@code body}. */
  public static String formatBody(Catalog catalog, ViewDescriptor body) {
    return new ViewFormatter(new ViewNames(catalog, body), new SearchPath(body.searchedSchemas()))
        .formatQuery();
  }

  /**
   * Returns the stored text {@code sql} with the current names of the objects that it uses. Unless
   * {@code printsAllSignatures}, a call has its signature only if no cast can select its overload.
   */
  public static String replaceIds(Catalog catalog, String sql, boolean printsAllSignatures) {
    return TextNormalizer.replaceIds(
        catalog,
        sql,
        function -> printsAllSignatures || FunctionInvocation.needsSignature(catalog, function));
  }

  /** Raises 0A000 if a view could not be printed, and so backed up, once {@code relation} grows. */
  void checkAddedColumn(RelationDescriptor relation) {
    new DependencyGraph(catalog)
        .findRelations(catalog.listDependentIds(relation.relationId())).stream()
            .flatMap(dependent -> findText(dependent).stream())
            .map(view -> new ViewFormatter(new ViewNames(catalog, view), SearchPath.DEFAULT))
            .forEach(formatter -> formatter.checkAddedColumn(relation.relationId()));
  }

  /** Returns the query of a view or materialized view, or the bound body of a function. */
  static Optional<ViewDescriptor> findText(RelationDescriptor object) {
    return object instanceof FunctionDescriptor function
        ? function.findBoundBody()
        : object.findQuery();
  }

  /**
   * Returns {@code objects} and their dependencies, each after those that it depends on, unless it
   * is part of a cycle.
   */
  public List<RelationDescriptor> sortForCreation(List<RelationDescriptor> objects) {
    Set<Long> visitedIds = new HashSet<>();
    List<RelationDescriptor> sorted = new ArrayList<>();
    objects.forEach(object -> addAfterDependencies(object, visitedIds, sorted));
    return sorted;
  }

  /** As {@link #bindDeclaredTypes}, but returns nothing if {@code view} is invalid. */
  Optional<List<SqlType>> findDeclaredTypes(ViewDescriptor view) {
    return tryBinding(() -> bindDeclaredTypes(view));
  }

  /** Returns the types of the columns of {@code view}, with the modifiers that PostgreSQL has. */
  List<SqlType> bindDeclaredTypes(ViewDescriptor view) {
    BindingContext context = createContext(catalog);
    return getTypes(DefinitionBinder.coerceToDeclaredTypes(context, bindView(context, view)));
  }

  /** Raises the error of {@code view} if it is valid, and would not be with {@code replacement}. */
  void checkReplacement(ViewDescriptor view, ViewDescriptor replacement) {
    try {
      var _ = bindView(createContext(new DraftCatalog(catalog, replacement)), view);
    } catch (SqlException failure) {
      if (findColumnTypes(view).isPresent()) {
        throw new SqlException(
            failure.getState(),
            "cannot replace view \"%s\", because view \"%s\" would fail: %s"
                .formatted(replacement.name(), view.name(), failure.getMessage()),
            failure);
      }
    }
  }

  /**
   * Returns the relations that {@code view} names. A converted catalog also has edges to what its
   * views read when it was created, which may have changed since.
   */
  private List<Long> listDependencyIds(RelationDescriptor view) {
    List<Long> storedIds = view.listDependencyIds();
    if (storedIds.size() < 2
        || new DependencyGraph(catalog)
            .findRelations(storedIds).stream()
                .noneMatch(RelationDescriptor.View.class::isInstance)) {
      return storedIds;
    }
    return view.findQuery()
        .flatMap(this::findDependencies)
        .map(edges -> edges.stream().map(RelationDescriptor.Dependency::relationId).toList())
        .orElse(storedIds);
  }

  private void addAfterDependencies(
      RelationDescriptor object, Set<Long> visitedIds, List<RelationDescriptor> sorted) {
    if (visitedIds.add(object.relationId())) {
      new DependencyGraph(catalog)
          .findRelations(listDependencyIds(object))
          .forEach(dependency -> addAfterDependencies(dependency, visitedIds, sorted));
      List<RelationDescriptor> used =
          ObjectReferences.of(removePolicies(object)).listObjects(catalog);
      Stream.of(
              catalog.findRelation(ObjectKind.NO_SCHEMA, object.schema()).stream().toList(),
              used,
              object instanceof FunctionDescriptor function
                  ? ResultTables.findRelation(catalog, function).stream().toList()
                  : List.<RelationDescriptor>of(),
              object.findQuery().isEmpty() || used.isEmpty()
                  ? List.<RelationDescriptor>of()
                  : listReadRelations(object))
          .flatMap(List::stream)
          .forEach(dependency -> addAfterDependencies(dependency, visitedIds, sorted));
      sorted.add(object);
    }
  }

  /** Policies are created after all objects, and their functions may read their own table. */
  private static RelationDescriptor removePolicies(RelationDescriptor object) {
    return object instanceof RelationDescriptor.Table table
        ? table.withConstraints(
            RowSecurity.of(table).withPolicies(Stream.of()).replaceIn(table.constraints()))
        : object;
  }

  /** Includes the relations that the functions of a view read, to which it has no edges. */
  private List<RelationDescriptor> listReadRelations(RelationDescriptor object) {
    List<RelationDescriptor> relations = new ArrayList<>();
    BindingContext context = createContext(catalog);
    context.readListener =
        (schema, name, _) -> catalog.findRelation(schema, name).ifPresent(relations::add);
    var _ = object.findQuery().flatMap(view -> tryBinding(() -> bindView(context, view)));
    return relations;
  }

  BindingContext createContext(Catalog viewCatalog) {
    return new BindingContext(
        viewCatalog,
        EvaluationContext.DEFAULT,
        functions,
        Parameters.createValues(List.of()),
        ReadListener.NONE,
        PolicyProvider.NONE);
  }

  /** Binds {@code view} at the depth at which a query reads it. */
  private static Relation bindView(BindingContext context, ViewDescriptor view) {
    return context.bindNested(
        () -> ViewBinder.bindStoredView(context, view).projectValues(context));
  }

  private static List<SqlType> getTypes(List<Expression> values) {
    return values.stream().map(Expression::type).toList();
  }

  /** Returns nothing if {@code binding} fails because its text is invalid. */
  public static <T> Optional<T> tryBinding(Supplier<T> binding) {
    try {
      return Optional.of(binding.get());
    } catch (SqlException failure) {
      if (isTransient(failure)) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  public static boolean isTransient(SqlException failure) {
    return TRANSIENT_ERROR_CLASSES.contains(failure.getState().getCode().substring(0, 2));
  }
}
