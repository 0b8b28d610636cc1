package dev.convoy.server.session;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Optional;

/** The declared type of each parameter of a prepared statement, with its domain if it has one. */
public record DeclaredParameters(List<ColumnDescriptor> declarations) {
  /** A domain stands for its base type. */
  List<SqlType> listTypes() {
    return declarations.stream()
        .map(declaration -> TypeCoercion.removeModifiers(declaration.type()))
        .toList();
  }

  Optional<ColumnDescriptor> findDomainDeclaration(int index) {
    return index < declarations.size() && declarations.get(index).domainId() != null
        ? Optional.of(declarations.get(index))
        : Optional.empty();
  }
}
