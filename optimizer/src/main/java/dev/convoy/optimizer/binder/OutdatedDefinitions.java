package dev.convoy.optimizer.binder;

import com.google.common.collect.Lists;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.Collation;
import dev.convoy.types.ObjectKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the definitions that keep a meaning of release 0.3.0, because their stored form lacks what
 * a conversion would need. It may name a definition that was meant that way.
 */
public record OutdatedDefinitions(Catalog catalog, ReferenceConverter converter) {
  /** Returns how {@code object} differs from the same definition in this release. */
  public List<String> listReasons(RelationDescriptor object) {
    List<String> reasons = new ArrayList<>();
    if (converter.dependsOnSearchPath(object)) {
      reasons.add("a name in a default, check or policy follows the search path of each session");
    }
    if (mayTruncateArgument(object)) {
      reasons.add("a call may truncate its argument to the length of a domain");
    }
    if (object instanceof DomainDescriptor domain && checksWithOwnCollation(domain)) {
      reasons.add("VALUE has the collation of the domain, not that of its base type");
    }
    if (object instanceof FunctionDescriptor function) {
      if (usesArgumentCollation(function)) {
        reasons.add("the body has the collation of its arguments");
      }
      if (function.hasAmbiguousResult()) {
        reasons.add("the only result column is a scalar as alias, and a row as alias.*");
      }
      if (mayReturnTableRows(function)) {
        reasons.add(
            "if it was declared to return the rows of a table, it does not follow that table's columns");
      }
    }
    return reasons;
  }

  /** Release 0.3.0 stored a call with a cast of each argument to the type of its parameter. */
  private boolean mayTruncateArgument(RelationDescriptor object) {
    ObjectReferences references = ObjectReferences.of(object);
    return references.listObjects(catalog).stream()
        .filter(FunctionDescriptor.class::isInstance)
        .flatMap(function -> ((FunctionDescriptor) function).parameters().stream())
        .filter(FunctionInvocation::limitsLength)
        .flatMap(parameter -> DomainDescriptor.findDomain(catalog, parameter).stream())
        .anyMatch(
            domain -> references.names().stream().anyMatch(name -> name.denotesObject(domain)));
  }

  /** A later release wraps VALUE in a COLLATE clause if the two collations differ. */
  private boolean checksWithOwnCollation(DomainDescriptor domain) {
    Collation baseCollation =
        DomainDescriptor.findDomain(catalog, domain.value())
            .map(base -> base.value().type().getScalarType().collation())
            .orElse(null);
    return domain.value().type().getScalarType().collation() != baseCollation
        && domain.checks().stream().anyMatch(check -> !check.conditionSql().contains(" COLLATE "));
  }

  private static boolean usesArgumentCollation(FunctionDescriptor function) {
    return function.body().binding() != null
        && !function.hasFixedCollation()
        && function.parameters().stream().anyMatch(parameter -> parameter.type().isCollatable());
  }

  /** Release 0.3.0 stored SETOF a table like TABLE with that table's columns. */
  private boolean mayReturnTableRows(FunctionDescriptor function) {
    List<String> resultNames = Lists.transform(function.results(), ColumnDescriptor::name);
    return function.body().binding() == null
        && function.findResultTable().isEmpty()
        && resultNames.size() > 1
        && catalog.listMembers(ObjectKind.NO_SCHEMA).stream()
            .flatMap(schema -> catalog.listTables(schema.name()).stream())
            .anyMatch(
                table ->
                    resultNames.equals(Lists.transform(table.columns(), ColumnDescriptor::name)));
  }
}
