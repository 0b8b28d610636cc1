package dev.convoy.server.system;

import dev.convoy.optimizer.binder.ResultTables;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.types.Collation;
import dev.convoy.types.EnumType;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.function.StringFunctions;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the user's types and functions as SQL. */
record TypeFormatter(Catalog catalog) {
  /** Returns what follows DROP or COMMENT ON. */
  String formatIdentity(RelationDescriptor object) {
    return object.getKind().getKeywords()
        + " "
        + (object instanceof FunctionDescriptor function
            ? ObjectReferences.Name.of(function).toSql()
                + "("
                + formatParameters(function.parameters(), "", false)
                + ")"
            : SchemaFormatter.qualifyName(object.schema(), object.name()));
  }

  String formatCreation(RelationDescriptor.TypeOrFunction object) {
    return switch (object) {
      case EnumDescriptor(EnumType type) ->
          "CREATE "
              + formatIdentity(object)
              + type.labels().stream()
                  .map(SchemaFormatter::quoteLiteral)
                  .collect(Collectors.joining(", ", " AS ENUM (", ")"))
              + (type.sortKeys().equals(EnumType.listInitialKeys(type.labels().size()))
                  ? ""
                  : type.sortKeys().stream()
                      .map(String::valueOf)
                      .collect(Collectors.joining(", ", " WITH (sort_keys = (", "))")));
      case DomainDescriptor domain -> formatDomain(domain);
      // The body may read relations that are created later.
      case FunctionDescriptor function ->
          "SET check_function_bodies = off; " + formatFunction(function, "CREATE", true);
    };
  }

  private String formatDomain(DomainDescriptor domain) {
    ColumnDescriptor value = domain.value();
    String alteration = "; ALTER " + formatIdentity(domain);
    return "CREATE "
        + formatIdentity(domain)
        + " AS "
        + formatType(value, findInheritedCollation(value))
        + (value.isNullable() ? "" : " NOT NULL")
        + (value.defaultSql() == null ? "" : alteration + " SET DEFAULT " + value.defaultSql())
        + domain.checks().stream()
            .filter(TableConstraint.Check::isValidated)
            .map(
                check ->
                    alteration
                        + " ADD CONSTRAINT "
                        + SchemaFormatter.quoteName(check.name())
                        + " "
                        + SchemaFormatter.formatCheck(check))
            .collect(Collectors.joining());
  }

  /** {@code isRestored} means that the session keeps the argument collations by default. */
  String formatFunction(FunctionDescriptor function, String command, boolean isRestored) {
    FunctionDescriptor.Body body = function.body();
    return "%s FUNCTION %s(%s) RETURNS %s LANGUAGE sql %s%s%s %s"
        .formatted(
            command,
            ObjectReferences.Name.of(function).toSql(),
            formatArguments(function, true),
            formatResult(function),
            body.volatility(),
            body.isStrict() ? " STRICT" : "",
            formatSearchPath(function) + formatTraits(function, isRestored),
            function
                .findBoundBody()
                .map(query -> "BEGIN ATOMIC " + StoredViews.formatBody(catalog, query) + "; END")
                .orElseGet(() -> "AS " + SchemaFormatter.quoteLiteral(body.querySql())));
  }

  private String formatTraits(FunctionDescriptor function, boolean isRestored) {
    return (function.hasFixedCollation() && (isRestored || function.body().binding() == null)
            ? " SET " + Statement.CreateFunction.ARGUMENT_COLLATION_SETTING + " = off"
            : "")
        + (function.returnsRow() && function.results().size() == 1
            ? " SET " + Statement.CreateFunction.ROW_RESULT_SETTING + " = on"
            : "")
        + (function.returnsNamedScalar() && isRestored
            ? " SET " + Statement.CreateFunction.ROW_RESULT_SETTING + " = off"
            : "")
        + ResultTables.findName(catalog, function)
            .filter(_ -> isRestored)
            .map(name -> ObjectKeys.formatName(name.getSchema(), name.name()))
            .map(
                name ->
                    " SET "
                        + Statement.CreateFunction.RESULT_TABLE_SETTING
                        + " = "
                        + SchemaFormatter.quoteLiteral(name))
            .orElse("");
  }

  /** The path of the definition must also apply where the function is restored. */
  private static String formatSearchPath(FunctionDescriptor function) {
    FunctionDescriptor.Body body = function.body();
    if (!body.hasFixedPath() && body.binding() == null) {
      return SearchPath.DEFAULT.schemas().containsAll(body.searchedSchemas())
          ? ""
          : formatPathSetting(
              "search_path",
              ImmutableLists.concatenate(
                  List.of(Statement.CreateFunction.CALLER_SCHEMAS), body.searchedSchemas()));
    }
    // Release 0.3.0 keeps that name of a restored path, where it names no schema.
    List<String> fixedPath =
        body.searchedSchemas().stream()
            .filter(schema -> !schema.equals(Statement.CreateFunction.CALLER_SCHEMAS))
            .toList();
    return (body.hasFixedPath() ? formatPathSetting("search_path", fixedPath) : "")
        + function
            .findBindingPath()
            .map(
                schemas ->
                    formatPathSetting(Statement.CreateFunction.FALLBACK_PATH_SETTING, schemas))
            .orElse("");
  }

  private static String formatPathSetting(String name, List<String> schemas) {
    return " SET %s = %s"
        .formatted(
            name,
            schemas.isEmpty()
                ? "''"
                : schemas.stream()
                    .map(SchemaFormatter::quoteLiteral)
                    .collect(Collectors.joining(", ")));
  }

  String formatArguments(FunctionDescriptor function, boolean includesDefaults) {
    String inputs = formatParameters(function.parameters(), "", includesDefaults);
    return function.returnsSet() || !function.hasOutputColumns()
        ? inputs
        : inputs
            + (inputs.isEmpty() ? "" : ", ")
            + formatParameters(function.results(), "OUT ", false);
  }

  String formatResult(FunctionDescriptor function) {
    if (function.returnsSet() && function.hasOutputColumns()) {
      return "TABLE(" + formatParameters(function.results(), "", false) + ")";
    }
    return function.results().size() > 1
        ? "record"
        : (function.returnsSet() ? "SETOF " : "")
            + ObjectReferences.formatDeclaredType(catalog, function.results().getFirst());
  }

  private String formatParameters(
      List<ColumnDescriptor> parameters, String mode, boolean includesDefaults) {
    return parameters.stream()
        .map(
            parameter ->
                mode
                    + (parameter.name().isEmpty()
                        ? ""
                        : StringFunctions.quoteIdentifier(parameter.name()) + " ")
                    + ObjectReferences.formatDeclaredType(catalog, parameter)
                    + (includesDefaults && parameter.defaultSql() != null
                        ? " DEFAULT " + parameter.defaultSql()
                        : ""))
        .collect(Collectors.joining(", "));
  }

  String formatColumnType(ColumnDescriptor column) {
    return formatType(column, findInheritedCollation(column));
  }

  private @Nullable Collation findInheritedCollation(ColumnDescriptor column) {
    DomainDescriptor domain = DomainDescriptor.findDomain(catalog, column).orElse(null);
    return domain != null
        ? domain.value().type().getCollation()
        : catalog.getDefaultCollation().isLegacy() ? null : column.type().getTypeCollation();
  }

  /** Adds a COLLATE clause unless {@code column} has the collation {@code inherited}. */
  private String formatType(ColumnDescriptor column, @Nullable Collation inherited) {
    Collation collation = column.type().getCollation();
    return ObjectReferences.formatDeclaredType(catalog, column)
        + (collation == inherited
            ? ""
            : " COLLATE "
                + SchemaFormatter.quoteName(
                    collation == null ? "default" : collation.getSqlName()));
  }
}
