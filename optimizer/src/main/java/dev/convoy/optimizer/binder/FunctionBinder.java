package dev.convoy.optimizer.binder;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import dev.convoy.parser.NameLists;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds CREATE FUNCTION, and resolves the function that a DDL statement names. */
record FunctionBinder(BindingContext context) {
  BoundStatement bindCreation(Statement.CreateFunction create) {
    List<ColumnDescriptor> parameters =
        create.parameters().stream().map(this::bindParameter).toList();
    if (parameters.stream()
        .dropWhile(parameter -> parameter.defaultSql() == null)
        .anyMatch(parameter -> parameter.defaultSql() == null)) {
      throw createInvalidDefinition(
          "input parameters after one with a default value must also have defaults");
    }
    checkStatement(create.querySql(), parameters.size());
    String path = create.searchPath() != null ? create.searchPath() : create.fallbackSearchPath();
    List<String> schemas = path == null ? context.searchPath.schemas() : NameLists.parseNames(path);
    List<ColumnDescriptor> results = bindResults(create);
    FunctionDescriptor function =
        new FunctionDescriptor(
            0,
            new ObjectBinder(context).getPermanentSchema(create.name()),
            create.name().name(),
            requireDistinctNames(parameters),
            requireDistinctNames(results),
            create.returnsSet(),
            new FunctionDescriptor.Body(
                create.querySql(),
                create.isStrict(),
                create.volatility(),
                create.hasStandardBody() ? appendTemporarySchema(schemas) : schemas,
                create.hasStandardBody() || create.searchPath() != null,
                null,
                selectTraits(create, parameters, results)));
    if (create.hasStandardBody()) {
      function = bindStandardBody(create, function);
    }

    if (!(context.catalog.findRelation(function.schema(), function.name()).orElse(null)
        instanceof FunctionDescriptor previous)) {
      return new BoundStatement.CreateObject(function);
    }
    if (!create.orReplace()) {
      throw createDuplicateFailure(function);
    }
    checkReplacement(refreshResults(previous), refreshResults(function));
    if (hasDependents(previous)) {
      // The stored callers are bound to the previous result.
      function = function.withResultOf(previous);
    }
    checkCapturedCalls(previous, function);
    return new BoundStatement.Replace(function.withId(previous.relationId()), "CREATE FUNCTION");
  }

  /** A caller's temporary table must not hide a table of a standard body. */
  private static List<String> appendTemporarySchema(List<String> schemas) {
    return Stream.concat(schemas.stream(), Stream.of(QualifiedName.TEMPORARY_SCHEMA))
        .distinct()
        .toList();
  }

  /**
   * As in PostgreSQL, the creating session's path resolves the names of a standard body, and its
   * SET clause applies only during a call. Release 0.3.0 has one path for both, which its backups
   * state as that clause.
   */
  private FunctionDescriptor bindStandardBody(
      Statement.CreateFunction create, FunctionDescriptor function) {
    DefinitionRules rules = context.definitionRules;
    List<String> setSchemas =
        create.searchPath() == null ? null : NameLists.parseNames(create.searchPath());
    if (rules.keepsArgumentCollation()
        && setSchemas != null
        && create.fallbackSearchPath() == null) {
      return tryNormalizeBody(function).orElse(function);
    }
    List<String> schemas =
        appendTemporarySchema(
            create.fallbackSearchPath() != null
                ? NameLists.parseNames(create.fallbackSearchPath())
                : ImmutableLists.concatenate(
                    context.searchPath.schemas(),
                    Objects.requireNonNullElse(setSchemas, List.of())));
    return tryNormalizeBody(function.withSearchPath(schemas, true))
        .map(
            bound -> {
              FunctionDescriptor.Binding binding = Objects.requireNonNull(bound.body().binding());
              return bound
                  .withBody(
                      bound.body().querySql(),
                      new FunctionDescriptor.Binding(
                          binding.references(), binding.dependencies(), schemas))
                  .withSearchPath(
                      Objects.requireNonNullElse(setSchemas, List.of()), setSchemas != null);
            })
        .orElse(function);
  }

  private FunctionDescriptor.@Nullable Traits selectTraits(
      Statement.CreateFunction create,
      List<ColumnDescriptor> parameters,
      List<ColumnDescriptor> results) {
    DefinitionRules rules = context.definitionRules;
    boolean hasFixedCollation =
        (create.hasFixedCollation()
                || (create.hasStandardBody() && !rules.keepsArgumentCollation()))
            && parameters.stream().anyMatch(parameter -> parameter.type().isCollatable());
    // Without OUT parameters, only the columns of a table have names.
    boolean hasOneNamedColumn = results.size() == 1 && !results.getFirst().name().isEmpty();
    boolean returnsRow = hasOneNamedColumn && (create.returnsRow() || create.outputs().isEmpty());
    Optional<QualifiedName> resultTable =
        Optional.ofNullable(create.resultTable())
            .map(QualifiedName::parse)
            .or(
                () ->
                    findResultTable(create)
                        .map(table -> new QualifiedName(table.schema(), table.name())))
            // A standard body has a result table only if it has replaced a quoted one.
            .filter(_ -> !create.hasStandardBody() || create.resultTable() != null)
            .filter(name -> name.schema() != null && SchemaNames.isUserSchema(name.getSchema()));
    // In a backup, a function without either option has the result of release 0.3.0.
    boolean returnsScalar =
        hasOneNamedColumn
            && !returnsRow
            && resultTable.isEmpty()
            && (create.returnsScalar() || !rules.isRestoring());
    return (hasFixedCollation || returnsRow || returnsScalar || resultTable.isPresent())
        ? new FunctionDescriptor.Traits(
            hasFixedCollation,
            returnsRow,
            resultTable
                .map(name -> ObjectKeys.formatName(name.getSchema(), name.name()))
                .orElse(null),
            resultTable
                .flatMap(name -> context.catalog.findRelation(name.getSchema(), name.name()))
                .filter(RelationDescriptor.Table.class::isInstance)
                .map(RelationDescriptor::relationId)
                .orElse(null),
            returnsScalar ? Boolean.TRUE : null)
        : null;
  }

  /**
   * A body that is invalid or reads a temporary table stays bound by name. An error is raised
   * later, unless check_function_bodies is off.
   */
  private Optional<FunctionDescriptor> tryNormalizeBody(FunctionDescriptor function) {
    Scope scope =
        Scope.createRoot(
            new BindingContext(
                context.catalog,
                context.factory.getEvaluationContext(),
                context.functions,
                Parameters.createValues(List.of()),
                ReadListener.NONE,
                PolicyProvider.NONE));
    scope.context().definitionRules = context.definitionRules;
    scope.context().skipsFunctionBodies = true;
    scope.context().readListener =
        (schema, name, view) -> {
          // Each call checks the privileges on relations, but not those on types and functions.
          if (context.catalog.findRelation(schema, name).orElse(null)
              instanceof RelationDescriptor.TypeOrFunction) {
            context.readListener.handleRead(schema, name, view);
          }
        };
    return StoredViews.tryBinding(() -> new FunctionInliner(scope).normalizeBody(function))
        .filter(
            _ ->
                scope.context().dependencies.stream()
                    .noneMatch(
                        name -> name.getSchema().startsWith(QualifiedName.TEMPORARY_SCHEMA)));
  }

  private static void checkStatement(String sql, int parameterCount) {
    List<ParsedStatement> statements = SqlParser.parseStatements(sql);
    if (statements.size() != 1
        || !(statements.getFirst().statement() instanceof Statement.Select)) {
      throw SqlException.createUnsupported("a function body other than one query");
    }
    if (statements.getFirst().getParameterCount() > parameterCount) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $" + statements.getFirst().getParameterCount());
    }
  }

  private void checkReplacement(FunctionDescriptor previous, FunctionDescriptor function) {
    boolean changesResultTable =
        Stream.of(previous, function)
                .flatMap(definition -> ResultTables.findName(context.catalog, definition).stream())
                .distinct()
                .count()
            > 1;
    // Release 0.3.0 has stored the row of a table with one column as a scalar.
    if (!previous.results().equals(function.results())
        || (previous.returnsRow() && !function.returnsRow())
        || (changesResultTable && hasDependents(previous))
        || previous.returnsSet() != function.returnsSet()) {
      throw createInvalidDefinition("cannot change return type of existing function");
    }
    for (int index = 0; index < previous.parameters().size(); index++) {
      ColumnDescriptor oldParameter = previous.parameters().get(index);
      ColumnDescriptor parameter = function.parameters().get(index);
      if (!oldParameter.name().isEmpty() && !oldParameter.name().equals(parameter.name())) {
        throw createInvalidDefinition(
            "cannot change name of input parameter \"" + oldParameter.name() + "\"");
      }
      if (oldParameter.defaultSql() != null && parameter.defaultSql() == null) {
        throw createInvalidDefinition("cannot remove parameter defaults from existing function");
      }
    }
  }

  private static List<ColumnDescriptor> requireDistinctNames(List<ColumnDescriptor> parameters) {
    Set<String> names = new HashSet<>();
    for (ColumnDescriptor parameter : parameters) {
      if (!parameter.name().isEmpty() && !names.add(parameter.name())) {
        throw createInvalidDefinition(
            "parameter name \"" + parameter.name() + "\" used more than once");
      }
    }
    return parameters;
  }

  private List<ColumnDescriptor> bindResults(Statement.CreateFunction create) {
    TypeName type = create.resultType();
    List<ColumnDescriptor> outputs = new ArrayList<>();
    for (ColumnDefinition output : create.outputs()) {
      outputs.add(
          resolveType(output.type())
              .withName(
                  output.name().isEmpty() && create.outputs().size() > 1
                      ? "column" + (outputs.size() + 1)
                      : output.name()));
    }
    if (!outputs.isEmpty()) {
      if (type != null
          && !(outputs.size() > 1
              ? type.name().equals("record")
              : resolveType(type).equals(outputs.getFirst().withName("")))) {
        throw createInvalidDefinition(
            "function result type " + type.name() + " does not match the OUT parameters");
      }
      return outputs;
    }
    if (type == null) {
      throw createInvalidDefinition("function result type must be specified");
    }
    return findResultTable(create)
        .map(this::listResults)
        .orElseGet(() -> List.of(resolveType(type)));
  }

  private Optional<TableDescriptor> findResultTable(Statement.CreateFunction create) {
    return Optional.ofNullable(create.resultType())
        .filter(
            type ->
                create.outputs().isEmpty()
                    && !type.isArray()
                    && (type.schema() != null || !TypeResolver.isBuiltIn(type)))
        .flatMap(type -> context.findTable(new QualifiedName(type.schema(), type.name())));
  }

  private List<ColumnDescriptor> listResults(TableDescriptor table) {
    return table.columns().stream()
        .map(column -> removeModifiers(column.withDefault(null).withNullable(true)))
        .toList();
  }

  /** Returns {@code function} with the current columns of the table whose rows it returns. */
  FunctionDescriptor refreshResults(FunctionDescriptor function) {
    return ResultTables.findTable(context, function)
        .map(this::listResults)
        .map(function::withResults)
        .orElse(function);
  }

  private ColumnDescriptor bindParameter(ColumnDefinition parameter) {
    return new DefinitionBinder(context)
        .bindIndependentDefault(
            resolveType(parameter.type())
                .withName(parameter.name())
                .withDefault(parameter.defaultSql()));
  }

  private ColumnDescriptor resolveType(TypeName name) {
    return removeModifiers(new UserTypes(context).resolveType(name));
  }

  private ColumnDescriptor removeModifiers(ColumnDescriptor column) {
    SqlType type = TypeCoercion.removeModifiers(column.type());
    return column.domainId() != null
        ? column
        : column.withType(context.collations.isLegacy() ? type.withCollation(null) : type);
  }

  /** Raises 42725 if {@code name} has no parameter types and is overloaded. */
  Optional<FunctionDescriptor> findFunction(QualifiedName name) {
    List<ColumnDescriptor> types =
        name.parameterTypes() == null
            ? null
            : name.parameterTypes().stream().map(this::resolveType).toList();
    List<FunctionDescriptor> matches =
        FunctionInvocation.listVisible(context, name).stream()
            .filter(
                function ->
                    types == null
                        || types.equals(
                            function.parameters().stream()
                                .map(parameter -> parameter.withName("").withDefault(null))
                                .toList()))
            .toList();
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "function name \"" + name + "\" is not unique; specify its parameter types");
    }
    return matches.stream().findFirst();
  }

  void checkRename(FunctionDescriptor function, FunctionDescriptor renamed) {
    if (context.catalog.findRelation(renamed.schema(), renamed.name()).isPresent()) {
      throw createDuplicateFailure(renamed);
    }
    List<? extends RelationDescriptor> overloads =
        ObjectReferences.Name.of(function).listObjects(context.catalog);
    // Of the overloads that differ only in parameters with defaults, a stored call takes the
    // oldest.
    boolean capturesCalls =
        context.catalog.listFunctions(renamed.functionName()).stream()
            .anyMatch(
                other ->
                    other.schema().equals(renamed.schema())
                        && other.relationId() > function.relationId()
                        && (hasDefaults(other) || hasDefaults(function))
                        && hasCallersByName(other));
    if (capturesCalls
        || (overloads.size() > 1 && overloads.stream().anyMatch(this::hasCallersByName))) {
      throw SqlException.createUnsupported(
          "renaming one overload of function "
              + function.functionName()
              + " while definitions of an earlier release call it (create those definitions again)");
    }
  }

  /**
   * A stored call without an id takes the oldest overload that matches it exactly. So {@code
   * function} may not begin to match the calls of a newer one, by a new default or parameter name.
   */
  private void checkCapturedCalls(FunctionDescriptor previous, FunctionDescriptor function) {
    List<ColumnDescriptor> required = listRequiredParameters(function);
    boolean acceptsMoreCalls =
        required.size() < listRequiredParameters(previous).size()
            || !Lists.transform(function.parameters(), ColumnDescriptor::name)
                .equals(Lists.transform(previous.parameters(), ColumnDescriptor::name));
    for (FunctionDescriptor other : context.catalog.listFunctions(function.functionName())) {
      if (acceptsMoreCalls
          && other.schema().equals(previous.schema())
          && other.relationId() > previous.relationId()
          && containsTypes(other.parameters(), required)
          && containsTypes(function.parameters(), listRequiredParameters(other))
          && hasCallersByName(other)) {
        throw SqlException.createUnsupported(
            "adding a default or a parameter name to function %s while definitions of an earlier release call its overload %s (create those definitions again)"
                .formatted(previous.name(), other.name()));
      }
    }
  }

  private static List<ColumnDescriptor> listRequiredParameters(FunctionDescriptor function) {
    return function.parameters().stream()
        .filter(parameter -> parameter.defaultSql() == null)
        .toList();
  }

  private static boolean containsTypes(
      List<ColumnDescriptor> parameters, List<ColumnDescriptor> subset) {
    return Multisets.containsOccurrences(
        HashMultiset.create(Lists.transform(parameters, ColumnDescriptor::type)),
        HashMultiset.create(Lists.transform(subset, ColumnDescriptor::type)));
  }

  private static boolean hasDefaults(FunctionDescriptor function) {
    return function.parameters().stream().anyMatch(parameter -> parameter.defaultSql() != null);
  }

  /** Only a definition from below cluster version 5 calls a function without its id. */
  private boolean hasCallersByName(RelationDescriptor function) {
    return new DependencyGraph(context.catalog)
        .findRelations(context.catalog.listDependentIds(function.relationId())).stream()
            .map(ObjectReferences::of)
            .anyMatch(
                references ->
                    references.names().contains(ObjectReferences.Name.of(function))
                        || references.names().stream()
                            .noneMatch(name -> name.findId().isPresent()));
  }

  private boolean hasDependents(RelationDescriptor function) {
    return !context.catalog.listDependentIds(function.relationId()).isEmpty();
  }

  private static SqlException createDuplicateFailure(FunctionDescriptor function) {
    return new SqlException(
        SqlState.DUPLICATE_FUNCTION,
        "function \"" + function.functionName() + "\" already exists with same argument types");
  }

  private static SqlException createInvalidDefinition(String message) {
    return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
