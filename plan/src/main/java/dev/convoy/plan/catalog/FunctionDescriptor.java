package dev.convoy.plan.catalog;

import dev.convoy.types.ObjectKind;
import dev.convoy.types.Tag;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Objects;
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
  private static final Traits NO_TRAITS = new Traits(false, false, null, null, null);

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
   * @param resultTable the qualified name that the table whose rows a quoted body returns had when
   *     the function was created
   * @param resultTableId the relation id of that table, if it existed then
   * @param returnsScalar true if the only result column has a name and is not a field of a row, and
   *     otherwise null
   */
  @Tag("FunctionTraits")
  public record Traits(
      boolean hasFixedCollation,
      boolean returnsRow,
      @Nullable String resultTable,
      @Appended @Nullable Long resultTableId,
      @Appended @Nullable Boolean returnsScalar) {}

  /** Returns this function with the result columns, and the traits of them, of {@code other}. */
  public FunctionDescriptor withResultOf(FunctionDescriptor other) {
    Traits result = Objects.requireNonNullElse(other.body.traits(), NO_TRAITS);
    Traits traits =
        new Traits(
            hasFixedCollation(),
            result.returnsRow(),
            result.resultTable(),
            result.resultTableId(),
            result.returnsScalar());
    return new FunctionDescriptor(
        relationId,
        schema,
        functionName,
        parameters,
        other.results,
        returnsSet,
        new Body(
            body.querySql(),
            body.isStrict(),
            body.volatility(),
            body.searchedSchemas(),
            body.hasFixedPath(),
            body.binding(),
            traits.equals(NO_TRAITS) ? null : traits));
  }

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
    return results.size() > 1
        || (body.traits() != null
            && (body.traits().returnsRow() || body.traits().resultTable() != null));
  }

  /** Returns whether the result is one named column that is known to be a scalar. */
  public boolean returnsNamedScalar() {
    return body.traits() != null && body.traits().returnsScalar() != null;
  }

  /**
   * Returns whether the result is one named column of release 0.3.0, which may be a field of a row.
   * The alias of a call is then a scalar, and {@code alias.*} a row.
   */
  public boolean hasAmbiguousResult() {
    return hasOutputColumns() && !returnsRow() && !returnsNamedScalar();
  }

  /**
   * What the names in a body denote, as for the query of a view.
   *
   * @param searchedSchemas the path by which they were resolved. It is null for a body of release
   *     0.3.0, which has one path for its names and for the functions that it calls.
   */
  @Tag("FunctionBinding")
  public record Binding(
      List<RelationReference> references,
      List<Dependency> dependencies,
      @Appended @Nullable List<String> searchedSchemas) {}

  /**
   * Returns the path of the names in a standard body, if it is stored apart from the SET clause.
   */
  public Optional<List<String>> findBindingPath() {
    return Optional.ofNullable(body.binding()).map(Binding::searchedSchemas);
  }

  /** Returns whether {@link Body#searchedSchemas} is known to be the value of a SET clause. */
  public boolean setsSearchPath() {
    return body.hasFixedPath() && (body.binding() == null || findBindingPath().isPresent());
  }

  public FunctionDescriptor withSearchPath(List<String> schemas, boolean isFixed) {
    return new FunctionDescriptor(
        relationId,
        schema,
        functionName,
        parameters,
        results,
        returnsSet,
        new Body(
            body.querySql(),
            body.isStrict(),
            body.volatility(),
            schemas,
            isFixed,
            body.binding(),
            body.traits()));
  }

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
                    findBindingPath().orElse(body.searchedSchemas()),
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
