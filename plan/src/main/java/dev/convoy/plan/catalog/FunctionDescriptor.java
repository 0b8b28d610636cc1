package dev.convoy.plan.catalog;

import dev.convoy.types.ObjectKind;
import dev.convoy.types.Tag;
import dev.convoy.types.format.PostgresTypes;
import java.util.List;
import java.util.stream.Collectors;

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
   */
  @Tag("FunctionBody")
  public record Body(
      String querySql,
      boolean isStrict,
      String volatility,
      List<String> searchedSchemas,
      boolean hasFixedPath) {}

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
