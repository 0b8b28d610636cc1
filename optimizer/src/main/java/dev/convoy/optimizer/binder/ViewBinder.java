package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Limit;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Binds CREATE VIEW, and the text of a stored view. */
final class ViewBinder {
  private static final String SECURITY_BARRIER_OPTION = "security_barrier";

  private final BindingContext context;
  private final StoredViews storedViews;

  ViewBinder(BindingContext context) {
    this.context = context;
    storedViews = new StoredViews(context);
  }

  /** Returns the columns that the query of {@code view} has now. */
  static Relation bindStoredText(BindingContext context, ViewDescriptor view) {
    ViewDescriptor outerView = context.enclosingView;
    ViewDescriptor outerReadingView = context.readingView;
    context.enclosingView = view;
    context.readingView = view;
    Relation relation =
        context.textNormalizer.bindOtherText(() -> QueryBinder.bindText(context, view.querySql()));
    context.enclosingView = outerView;
    context.readingView = outerReadingView;
    return view.isSecurityBarrier()
        ? relation.withPlan(Limit.createBarrier(relation.plan()))
        : relation;
  }

  /** Returns exactly the columns with which {@code view} was created. */
  static Relation bindStoredView(BindingContext context, ViewDescriptor view) {
    Relation relation = bindStoredText(context, view);
    List<String> names = view.columnNames();
    if (SchemaNames.isSystemSchema(view.schema()) || names.size() == relation.names().size()) {
      return applyColumnNames(context, relation, view.name(), names);
    }
    // The columns below a * have changed since the view was stored.
    var _ = removeSystemStars(context, relation);
    return selectByName(relation, names)
        .or(() -> selectPrefix(relation, names))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "view \"%s\" has %d columns, but its query now returns %d; drop the view and create it again"
                        .formatted(view.name(), names.size(), relation.names().size())));
  }

  /**
   * Applies the column list of a view by position. The columns of a system relation differ between
   * releases, so a list that repeats the names of its {@code *}, as a backup's does, selects by
   * name.
   */
  private static Relation applyColumnNames(
      BindingContext context, Relation relation, String viewName, List<String> names) {
    boolean hasSystemStar = removeSystemStars(context, relation);
    boolean isPositional =
        !hasSystemStar || Collections.indexOfSubList(relation.names(), names) == 0;
    return (isPositional ? Optional.<Relation>empty() : selectByName(relation, names))
        .orElseGet(() -> relation.renameColumns(viewName, names));
  }

  /** Returns whether {@code relation} has all columns of a {@code *} on a system relation. */
  private static boolean removeSystemStars(BindingContext context, Relation relation) {
    return context.systemStars.removeIf(relation.values()::containsAll);
  }

  /** Returns nothing unless the last of {@code names} has kept its position. */
  private static Optional<Relation> selectPrefix(Relation relation, List<String> names) {
    return !names.isEmpty() && relation.names().indexOf(names.getLast()) == names.size() - 1
        ? Optional.of(
            new Relation(
                relation.plan(),
                names,
                relation.values().subList(0, names.size()),
                relation.order()))
        : Optional.empty();
  }

  /** Returns nothing unless each of {@code names} is that of exactly one column. */
  private static Optional<Relation> selectByName(Relation relation, List<String> names) {
    if (names.stream().anyMatch(name -> Collections.frequency(relation.names(), name) != 1)) {
      return Optional.empty();
    }
    List<Expression> values =
        names.stream().map(name -> relation.values().get(relation.names().indexOf(name))).toList();
    return Optional.of(new Relation(relation.plan(), names, values, relation.order()));
  }

  BoundStatement.CreateView bindCreateView(Statement.CreateView create) {
    String schema = context.searchPath.getCreationSchema(context.catalog, create.name());
    if (schema.equals(QualifiedName.TEMPORARY_SCHEMA)) {
      throw SqlException.createUnsupported("a temporary view");
    }
    String name = create.name().name();
    ViewDependencies dependencies = ViewDependencies.startCollecting(context, null);
    Relation relation =
        applyColumnNames(
            context,
            QueryBinder.bindQuery(Scope.createRoot(context), create.query()),
            name,
            create.columnNames());
    DefinitionBinder.rejectDuplicateNames(relation.names());
    // The text is bound once more below, and a restore must accept every view that can be read.
    context.resetQueryCount();
    ViewDescriptor plainView =
        new ViewDescriptor(
            schema,
            name,
            relation.names(),
            context.textNormalizer.makeAbsolute(
                create.querySql(), () -> QueryBinder.bindText(context, create.querySql())),
            // The same path, but not the one by which a converted view is recognized.
            context.searchPath.schemas().equals(ViewDescriptor.IMPLIED_PATH)
                ? List.of(SchemaNames.PUBLIC)
                : context.searchPath.schemas(),
            dependencies.listReferences(),
            isEnabled(create.options(), SECURITY_BARRIER_OPTION));
    ViewDescriptor view =
        isEnabled(create.options(), ViewDescriptor.NAMES_AS_TEXT_OPTION)
            ? addNamesAsText(plainView)
            : plainView;
    if (create.orReplace()) {
      context
          .catalog
          .findRelation(schema, name)
          .ifPresent(old -> ObjectBinder.checkKind(old, ObjectKind.VIEW));
      context.catalog.findView(schema, name).ifPresent(old -> checkReplacement(old, view));
    }
    return new BoundStatement.CreateView(view, dependencies.listDependencies(), create.orReplace());
  }

  /** The option is stored only where it has an effect. */
  private ViewDescriptor addNamesAsText(ViewDescriptor view) {
    return storedViews.needsNamesAsText(view.withNamesAsText()) ? view.withNamesAsText() : view;
  }

  private static boolean isEnabled(List<Option> options, String name) {
    for (Option option : options) {
      if (!Set.of(SECURITY_BARRIER_OPTION, ViewDescriptor.NAMES_AS_TEXT_OPTION)
          .contains(option.name())) {
        throw SqlException.createUnsupported("the view option " + option.name());
      }
    }
    return options.stream().anyMatch(option -> option.name().equals(name) && option.getBoolean());
  }

  private void checkReplacement(ViewDescriptor oldView, ViewDescriptor view) {
    if (Collections.indexOfSubList(view.columnNames(), oldView.columnNames()) != 0) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot drop or rename columns of view \"" + view.name() + "\"");
    }
    if (context.dependencies.contains(new QualifiedName(view.schema(), view.name()))) {
      throw SqlException.createUnsupported("a view that reads itself");
    }
    if (view.columnNames().size() > oldView.columnNames().size()) {
      context
          .catalog
          .findRelation(view.schema(), view.name())
          .ifPresent(storedViews::checkAddedColumn);
    }
    storedViews.findDeclaredTypes(oldView).ifPresent(oldTypes -> checkTypes(oldTypes, view));
    storedViews
        .listDependents(context.catalog.findRelation(view.schema(), view.name()).stream().toList())
        .stream()
        .flatMap(dependent -> dependent.findQuery().stream())
        .forEach(dependent -> storedViews.checkReplacement(dependent, view));
  }

  private void checkTypes(List<SqlType> oldTypes, ViewDescriptor view) {
    List<SqlType> types = storedViews.bindDeclaredTypes(view);
    for (int index = 0; index < oldTypes.size(); index++) {
      if (!isSameType(oldTypes.get(index), types.get(index))) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change data type of view column \"%s\" from %s to %s"
                .formatted(view.columnNames().get(index), oldTypes.get(index), types.get(index)));
      }
    }
  }

  /** The binder loses some modifiers that PostgreSQL keeps, so only two known ones can differ. */
  private static boolean isSameType(SqlType first, SqlType second) {
    return first.equals(second)
        || first.equals(TypeCoercion.removeModifiers(second))
        || second.equals(TypeCoercion.removeModifiers(first));
  }
}
