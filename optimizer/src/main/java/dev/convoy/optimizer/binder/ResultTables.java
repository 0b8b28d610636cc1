package dev.convoy.optimizer.binder;

import dev.convoy.parser.RelationChange;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.Optional;

/**
 * Finds the table whose rows a function with a quoted body returns. A stored caller refers to that
 * table and its columns by id, as if its FROM clause named the table.
 */
public final class ResultTables {
  private ResultTables() {}

  /**
   * Returns the current name of the result table. Once that table is dropped, its stored name
   * applies if the body contains it.
   */
  public static Optional<QualifiedName> findName(Catalog catalog, FunctionDescriptor function) {
    return Optional.ofNullable(function.body().traits())
        .map(FunctionDescriptor.Traits::resultTableId)
        .flatMap(catalog::findRelation)
        .map(table -> new QualifiedName(table.schema(), table.name()))
        .or(
            () ->
                function
                    .findResultTable()
                    .map(QualifiedName::parse)
                    .filter(name -> containsName(function, name)));
  }

  static Optional<RelationDescriptor> findRelation(Catalog catalog, FunctionDescriptor function) {
    return findName(catalog, function)
        .flatMap(name -> catalog.findRelation(name.getSchema(), name.name()));
  }

  private static boolean containsName(FunctionDescriptor function, QualifiedName name) {
    return StoredViews.tryBinding(
            () -> SqlParser.containsName(function.body().querySql(), name.name()))
        .orElse(false);
  }

  /** Returns the result table of a call in the text that {@code context} is binding. */
  static Optional<TableDescriptor> findTable(BindingContext context, FunctionDescriptor function) {
    return context
        .findStoredNames()
        .map(names -> names.resolveName(createReferenceName(function)))
        .orElseGet(() -> findName(context.catalog, function))
        .flatMap(name -> context.catalog.findTable(name.getSchema(), name.name()))
        .filter(table -> !table.columns().isEmpty());
  }

  /** Returns the names that the columns of {@link #bindColumns} have in the catalog. */
  static Optional<List<String>> findCurrentNames(
      BindingContext context, FunctionDescriptor function) {
    return context
        .findStoredNames()
        .map(names -> names.findCurrentNames(createReferenceName(function)))
        .orElseGet(() -> findTable(context, function).map(FromBinder::getColumnNames));
  }

  /** Returns the name under which a stored caller of {@code function} refers to the table. */
  private static QualifiedName createReferenceName(FunctionDescriptor function) {
    return new QualifiedName(
        ObjectReferences.Name.createWithId(function).schema(), RelationChange.FUNCTION_RESULT_NAME);
  }

  /** As {@link FromBinder} does for a table, records and restores the columns of {@code rows}. */
  static Relation bindColumns(BindingContext context, FunctionDescriptor function, Relation rows) {
    TableDescriptor table = findTable(context, function).orElse(null);
    if (table == null) {
      return rows;
    }
    QualifiedName referenceName = createReferenceName(function);
    Relation recorded =
        context.viewDependencies == null
            ? rows
            : context.viewDependencies.addReference(
                referenceName, new QualifiedName(table.schema(), table.name()), rows);
    return context
        .findStoredNames()
        .map(names -> names.restoreColumns(referenceName, recorded))
        .orElse(recorded);
  }
}
