package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Resolves the names in the stored text of {@code view}. They depend on neither the search path nor
 * the temporary tables of a session.
 */
record ViewNames(Catalog catalog, ViewDescriptor view) {
  /** The name of each column that was added after the view. No identifier is empty. */
  static final String ADDED_COLUMN_NAME = "";

  /** Returns nothing for a name that is not bound by id, such as that of a system relation. */
  Optional<RelationReference> findReference(QualifiedName name) {
    return findVisibleReference(name).or(() -> findHiddenReference(name));
  }

  /**
   * A later release may have added a system relation with the name of a user's relation. If the
   * view has that reference neither by a qualified name nor through another view, {@code name} has
   * made it.
   */
  private Optional<RelationReference> findHiddenReference(QualifiedName name) {
    return findSchema(name, schema -> view.findReference(schema, name.name()).isPresent())
        .flatMap(schema -> view.findReference(schema, name.name()))
        .filter(
            reference ->
                !Pattern.compile(
                            "(?i)%s\"?\\s*\\.\\s*\"?%s"
                                .formatted(
                                    Pattern.quote(reference.schema()),
                                    Pattern.quote(reference.name())))
                        .matcher(view.querySql())
                        .find()
                    && view.references().stream()
                        .flatMap(other -> catalog.findRelation(other.relationId()).stream())
                        .filter(RelationDescriptor.View.class::isInstance)
                        .noneMatch(
                            other -> other.listDependencyIds().contains(reference.relationId())));
  }

  private Optional<RelationReference> findVisibleReference(QualifiedName name) {
    return findSchema(
            name,
            schema ->
                view.findReference(schema, name.name()).isPresent()
                    || (SchemaNames.isSystemSchema(schema)
                        && SearchPath.containsRelation(catalog, schema, name.name())))
        .flatMap(schema -> view.findReference(schema, name.name()));
  }

  /** Returns the current schema and name of the relation. */
  Optional<QualifiedName> resolveName(QualifiedName name) {
    Optional<RelationReference> reference = findReference(name);
    return reference.isPresent()
        ? catalog
            .findRelation(reference.get().relationId())
            .map(relation -> new QualifiedName(relation.schema(), relation.name()))
        : findSchema(name, schema -> SearchPath.containsRelation(catalog, schema, name.name()))
            .map(schema -> new QualifiedName(schema, name.name()));
  }

  /**
   * Returns the columns of {@code bound}, the relation {@code name}, as the text knows them. A
   * dropped one is NULL: the text does not use it, but a list of aliases counts it. The added
   * columns follow.
   */
  Relation restoreColumns(QualifiedName name, Relation bound) {
    RelationReference reference = findReference(name).orElse(null);
    if (reference == null) {
      return bound;
    }
    List<Integer> currentIds =
        catalog.findRelation(reference.relationId()).orElseThrow().columnIds();
    List<Expression> values =
        reference.columnIds().stream()
            .map(columnId -> Collections.binarySearch(currentIds, columnId))
            .map(
                ordinal ->
                    ordinal < 0 ? new Constant(SqlType.TEXT, null) : bound.values().get(ordinal))
            .toList();
    List<Expression> addedValues =
        IntStream.range(0, currentIds.size())
            .filter(
                ordinal ->
                    Collections.binarySearch(reference.columnIds(), currentIds.get(ordinal)) < 0)
            .mapToObj(bound.values()::get)
            .toList();
    return new Relation(
        bound.plan(),
        ImmutableLists.concatenate(
            reference.columnNames(), Collections.nCopies(addedValues.size(), ADDED_COLUMN_NAME)),
        ImmutableLists.concatenate(values, addedValues),
        bound.order());
  }

  /**
   * Returns the current name of each column of {@link #restoreColumns}; an empty one if it is
   * dropped.
   */
  Optional<List<String>> findCurrentNames(QualifiedName name) {
    return findReference(name)
        .map(
            reference -> {
              RelationDescriptor relation =
                  catalog.findRelation(reference.relationId()).orElseThrow();
              List<Integer> currentIds = relation.columnIds();
              List<String> currentNames = relation.columnNames();
              return Stream.concat(reference.columnIds().stream(), currentIds.stream())
                  .distinct()
                  .map(columnId -> Collections.binarySearch(currentIds, columnId))
                  .map(ordinal -> ordinal < 0 ? "" : currentNames.get(ordinal))
                  .toList();
            });
  }

  private Optional<String> findSchema(QualifiedName name, Predicate<String> hasName) {
    return new SearchPath(view.searchedSchemas())
        .findSchema(
            name, schema -> !schema.equals(QualifiedName.TEMPORARY_SCHEMA) && hasName.test(schema));
  }
}
