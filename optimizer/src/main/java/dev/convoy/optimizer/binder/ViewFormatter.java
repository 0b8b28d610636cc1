package dev.convoy.optimizer.binder;

import dev.convoy.parser.QueryRenamer;
import dev.convoy.parser.RelationChange;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Optional;

/**
 * Prints the query of a view with the current names, so that it has the view's meaning under {@code
 * searchPath}.
 */
record ViewFormatter(ViewNames names, SearchPath searchPath) {
  String formatQuery() {
    if (isTextCurrent()) {
      return names.view().querySql();
    }
    try {
      return QueryRenamer.rewriteQuery(names.view().querySql(), this::findChange);
    } catch (SqlException failure) {
      if (StoredViews.isTransient(failure)) {
        throw failure;
      }
      return names.view().querySql();
    }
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
