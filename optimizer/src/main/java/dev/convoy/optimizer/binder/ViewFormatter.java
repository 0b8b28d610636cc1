package dev.convoy.optimizer.binder;

import dev.convoy.parser.QueryRenamer;
import dev.convoy.parser.RelationChange;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Prints the query of a view with the current names, so that it has the view's meaning under {@code
 * searchPath}.
 */
record ViewFormatter(ViewNames names, SearchPath searchPath) {
  String formatQuery() {
    if (isTextCurrent()) {
      return names.view().querySql();
    }
    if (names.view().references().stream()
        .noneMatch(reference -> reference.name().equals(RelationChange.FUNCTION_RESULT_NAME))) {
      return rewriteQuery(this::findChange);
    }
    // Only the stored text has the ids by which a call refers to its result table.
    Catalog catalog = names.catalog();
    ViewDescriptor stored =
        catalog
            .findRelation(names.view().schema(), names.view().name())
            .flatMap(StoredViews::findText)
            .orElseThrow();
    String sql =
        new ViewFormatter(new ViewNames(catalog, stored), searchPath)
            .rewriteQuery(this::findChange);
    boolean hasSignatures =
        !CallSignatures.removeClauses(names.view().querySql()).equals(names.view().querySql());
    return TextNormalizer.qualifyBuiltInCalls(
        catalog, StoredViews.replaceIds(catalog, sql, hasSignatures));
  }

  /** Raises 0A000 if the view could not be printed once {@code relationId} has one more column. */
  void checkAddedColumn(long relationId) {
    var _ =
        rewriteQuery(
            name ->
                names.findReference(name).filter(used -> used.relationId() == relationId).isEmpty()
                    ? findChange(name)
                    : findChange(name).map(RelationChange::withAddedColumn));
  }

  private String rewriteQuery(Function<QualifiedName, Optional<RelationChange>> changeFinder) {
    Optional<String> sql;
    try {
      sql = QueryRenamer.rewriteQuery(names.view().querySql(), changeFinder);
    } catch (SqlException failure) {
      if (StoredViews.isTransient(failure)) {
        throw failure;
      }
      return names.view().querySql();
    }
    return sql.orElseThrow(
        () ->
            new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                ("the definition of view \"%s\" cannot be printed with an added column in its"
                        + " whole-row reference; replace * and the aliases of its joins by a column list")
                    .formatted(names.view().name())));
  }

  /** Spares a listing of all views from parsing each. */
  private boolean isTextCurrent() {
    return searchPath.schemas().containsAll(names.view().searchedSchemas())
        && names.view().references().stream()
            .allMatch(
                reference -> {
                  QualifiedName shortName = new QualifiedName(null, reference.name());
                  return names
                          .catalog()
                          .findRelation(reference.relationId())
                          .map(RelationReference::of)
                          .equals(Optional.of(reference))
                      && searchPath
                          .findSchema(names.catalog(), shortName)
                          .equals(names.resolveName(shortName).map(QualifiedName::getSchema));
                });
  }

  private Optional<RelationChange> findChange(QualifiedName writtenName) {
    return names
        .resolveName(writtenName)
        .map(
            name -> {
              QualifiedName shortName = new QualifiedName(null, name.name());
              QualifiedName newName =
                  writtenName.schema() == null
                          && searchPath
                              .findSchema(names.catalog(), shortName)
                              .equals(Optional.of(name.getSchema()))
                      ? shortName
                      : name;
              RelationReference reference = names.findReference(writtenName).orElse(null);
              if (reference == null) {
                return new RelationChange(
                    name.getSchema(), name.getSchema(), newName, List.of(), List.of(), List.of());
              }
              RelationDescriptor relation =
                  names.catalog().findRelation(reference.relationId()).orElseThrow();
              return new RelationChange(
                  reference.schema(),
                  relation.schema(),
                  newName,
                  reference.columnNames(),
                  relation.columnNames(),
                  relation.columnIds().stream().map(reference.columnIds()::indexOf).toList());
            });
  }
}
