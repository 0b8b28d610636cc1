package dev.convoy.plan.catalog;

import dev.convoy.types.ObjectKind;
import dev.convoy.types.Tag;
import dev.convoy.types.format.PostgresTypes;
import java.util.List;
import java.util.Optional;

/**
 * A domain. Expressions and stored values have its base type.
 *
 * @param value the column {@code value} of the checks: the base type or domain, NOT NULL and the
 *     default
 * @param checks ordered by name
 */
@Tag("DomainDescriptor")
public record DomainDescriptor(
    long relationId,
    String schema,
    String name,
    ColumnDescriptor value,
    List<TableConstraint.Check> checks)
    implements RelationDescriptor.TypeOrFunction {
  public static Optional<DomainDescriptor> findDomain(Catalog catalog, ColumnDescriptor column) {
    return Optional.ofNullable(column.domainId())
        .flatMap(catalog::findRelation)
        .map(DomainDescriptor.class::cast);
  }

  /** Returns whether {@code column}, which has this domain's id, is an array of it. */
  public boolean isElementOf(ColumnDescriptor column) {
    return column.type().elementType() != null && value.type().elementType() == null;
  }

  public DomainDescriptor withRules(
      ColumnDescriptor newValue, List<TableConstraint.Check> newChecks) {
    return new DomainDescriptor(relationId, schema, name, newValue, newChecks);
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.DOMAIN;
  }

  @Override
  public DomainDescriptor withName(String newSchema, String newName) {
    return new DomainDescriptor(relationId, newSchema, newName, value, checks);
  }

  @Override
  public DomainDescriptor withId(long newId) {
    return new DomainDescriptor(newId, schema, name, value, checks);
  }

  /** Returns a table whose only column is {@link #value}. */
  public TableDescriptor createValueTable() {
    return new TableDescriptor(
        relationId,
        schema,
        name,
        List.of(value),
        TableDistribution.REPLICATED,
        -1,
        List.of(),
        List.of());
  }

  /** Returns the OID of the domain of {@code column}, or else that of its type. */
  public static int getDeclaredOid(Catalog catalog, ColumnDescriptor column) {
    return findDomain(catalog, column)
        .map(
            domain ->
                PostgresTypes.getUserOid(domain.relationId) + (domain.isElementOf(column) ? 1 : 0))
        .orElseGet(() -> PostgresTypes.getOid(column.type()));
  }
}
