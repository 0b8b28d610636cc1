package dev.convoy.plan.catalog;

import dev.convoy.types.ObjectKind;
import dev.convoy.types.Tag;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A SQL function, which is inlined at each call.
 *
 * @param parameters the input parameters. An unnamed one has an empty name.
 * @param results the output columns, or one with an empty name
 */
@Tag("FunctionDescriptor")
public record FunctionDescriptor(
    long relationId,
    String schema,
    String functionName,
    List<ColumnDescriptor> parameters,
    List<ColumnDescriptor> results,
    boolean returnsSet,
    Body body)
    implements RelationDescriptor.TypeOrFunction {
  /**
   * What CREATE OR REPLACE may change freely.
   *
   * @param volatility the declared key word in upper case. The optimizer derives it from the
   *     inlined query instead.
   * @param searchedSchemas the search path of the definition. Unless {@code hasFixedPath}, the
   *     caller's path precedes it.
   * @param binding null if the text is bound by name at each call; otherwise it is normalized
   * @param traits null if none applies, as is the case below cluster version 5
   */
  @Tag("FunctionBody")
  public record Body(
      String querySql,
      boolean isStrict,
      String volatility,
      List<String> searchedSchemas,
      boolean hasFixedPath,
      @Nullable Binding binding,
      @Appended @Nullable Traits traits) {}

  /**
   * The rules of PostgreSQL that a function of release 0.3.0 does not follow.
   *
   * @param hasFixedCollation whether the parameters have the collation of their type in the body
   * @param returnsRow whether the only result column is a field of a row
   * @param resultTable the qualified name of the table whose rows a quoted body returns. As the
   *     names in that body, it is looked up at each call.
   */
  @Tag("FunctionTraits")
  public record Traits(
      boolean hasFixedCollation, boolean returnsRow, @Nullable String resultTable) {}

  public Optional<String> findResultTable() {
    return Optional.ofNullable(body.traits()).map(Traits::resultTable);
  }

  public FunctionDescriptor withResults(List<ColumnDescriptor> columns) {
    return new FunctionDescriptor(
        relationId, schema, functionName, parameters, columns, returnsSet, body);
  }

  public boolean hasFixedCollation() {
    return body.traits() != null && body.traits().hasFixedCollation();
  }

  /** Returns whether a result is a row, as opposed to a scalar. */
  public boolean returnsRow() {
    return results.size() > 1 || (body.traits() != null && body.traits().returnsRow());
  }

  /** What the names in a body denote, as for the query of a view. */
  @Tag("FunctionBinding")
  public record Binding(List<RelationReference> references, List<Dependency> dependencies) {}

  public FunctionDescriptor withBody(String querySql, @Nullable Binding binding) {
    return new FunctionDescriptor(
        relationId,
        schema,
        functionName,
        parameters,
        results,
        returnsSet,
        new Body(
            querySql,
            body.isStrict(),
            body.volatility(),
            body.searchedSchemas(),
            body.hasFixedPath(),
            binding,
            body.traits()));
  }

  /** Returns the body in the form of a view's query, unless it is bound by name at each call. */
  public Optional<ViewDescriptor> findBoundBody() {
    return Optional.ofNullable(body.binding())
        .map(
            binding ->
                new ViewDescriptor(
                    schema,
                    name(),
                    List.of(),
                    body.querySql(),
                    body.searchedSchemas(),
                    binding.references(),
                    false));
  }

  @Override
  public List<Dependency> dependencies() {
    return body.binding() == null ? List.of() : body.binding().dependencies();
  }

  /** Returns a name that differs between overloads, and that renaming a type does not change. */
  @Override
  public String name() {
    return functionName + formatSignature();
  }

  public String formatSignature() {
    return parameters.stream()
        .map(
            parameter ->
                (parameter.findUserTypeId() == null
                        ? PostgresTypes.getName(parameter.type().getScalarType())
                        : "#" + parameter.findUserTypeId())
                    + (parameter.type().elementType() == null ? "" : "[]"))
        .collect(Collectors.joining(",", "(", ")"));
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.FUNCTION;
  }

  /** {@code newName} may end with the signature. */
  @Override
  public FunctionDescriptor withName(String newSchema, String newName) {
    int length =
        newName.length() - (newName.endsWith(formatSignature()) ? formatSignature().length() : 0);
    return new FunctionDescriptor(
        relationId, newSchema, newName.substring(0, length), parameters, results, returnsSet, body);
  }

  @Override
  public FunctionDescriptor withId(long newId) {
    return new FunctionDescriptor(
        newId, schema, functionName, parameters, results, returnsSet, body);
  }

  public boolean hasOutputColumns() {
    return !results.getFirst().name().isEmpty();
  }
}
