package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.types.Collation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.UserTypeFunctions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Resolves the names of types, including enums and domains, and applies the rules of domains. */
record UserTypes(BindingContext context) {
  Optional<RelationDescriptor.TypeOrFunction> findType(QualifiedName name) {
    return context
        .searchPath
        .findSchema(name, schema -> findType(schema, name.name()).isPresent())
        .flatMap(schema -> findType(schema, name.name()));
  }

  /** Returns the enum, domain or function that has {@code oid}. */
  Optional<RelationDescriptor> findObjectByOid(int oid) {
    return context.catalog.listMembers(ObjectKind.NO_SCHEMA).stream()
        .flatMap(schema -> context.catalog.listMembers(schema.name()).stream())
        .filter(
            object ->
                object instanceof RelationDescriptor.TypeOrFunction
                    && PostgresTypes.getUserOid(object.relationId()) == oid)
        .findFirst();
  }

  /** Returns the current name of the type that {@code name} denotes by id, or else that name. */
  private QualifiedName resolveId(TypeName name) {
    QualifiedName written = new QualifiedName(name.schema(), name.name());
    return context
        .findObjectById(written, ErrorDetail.ObjectKind.TYPE)
        .map(type -> new QualifiedName(type.schema(), type.name()))
        .orElse(written);
  }

  private Optional<RelationDescriptor.TypeOrFunction> findType(String schema, String name) {
    return context
        .catalog
        .findRelation(schema, name)
        .filter(object -> object instanceof EnumDescriptor || object instanceof DomainDescriptor)
        .map(RelationDescriptor.TypeOrFunction.class::cast);
  }

  /** Returns a nullable column without a name or default. */
  ColumnDescriptor resolveType(TypeName name) {
    RelationDescriptor.TypeOrFunction object =
        name.schema() == null && TypeResolver.isBuiltIn(name)
            ? null
            : findType(resolveId(name)).orElse(null);
    if (object == null && name.schema() != null && !context.textNormalizer.isStoredText()) {
      throw ErrorDetail.UndefinedName.createError(
          ErrorDetail.ObjectKind.TYPE, name.schema() + "." + name.name());
    }
    if (object != null) {
      // A stored type with an id may have ObjectReferences.COLUMN_TYPE_SUFFIX.
      if (!name.modifiers().isEmpty()
          && resolveId(name).equals(new QualifiedName(name.schema(), name.name()))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name.name() + "\"");
      }
      context.textNormalizer.recordType(name, object);
      context.recordUse(object);
    }
    ColumnDescriptor column =
        object == null
            ? new ColumnDescriptor("", TypeResolver.resolveType(name), true, null)
            : describeType(object, name.isArray());
    SqlType type = column.type();
    if (name.collation() != null) {
      requireCollatable(type);
      type = type.withCollation(Collation.resolveName(name.collation()));
    } else if (object == null) {
      type = type.withCollation(type.getTypeCollation());
    }
    return column.withType(
        context.collations.isLegacy() ? DefaultCollation.LEGACY_C.normalize(type) : type);
  }

  static void requireCollatable(SqlType type) {
    if (!type.isCollatable()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + type);
    }
  }

  /**
   * Returns the table of the checks of {@code domain}. VALUE has the collation of the base type.
   */
  TableDescriptor createValueTable(DomainDescriptor domain) {
    if (context.collations.isLegacy()) {
      return domain.createValueTable();
    }
    ColumnDescriptor value = domain.value();
    DomainDescriptor base = DomainDescriptor.findDomain(context.catalog, value).orElse(null);
    Collation collation =
        base != null ? base.value().type().getCollation() : value.type().getTypeCollation();
    SqlType type = value.type().withCollation(collation);
    return domain.withRules(value.withType(type), domain.checks()).createValueTable();
  }

  static ColumnDescriptor describeType(RelationDescriptor object, boolean isArray) {
    SqlType type =
        object instanceof DomainDescriptor domain
            ? domain.value().type()
            : SqlType.createEnum(((EnumDescriptor) object).type());
    if (isArray && type.elementType() != null) {
      throw SqlException.createUnsupported("an array of " + type);
    }
    return new ColumnDescriptor(
        "",
        isArray ? SqlType.createArray(type) : type,
        true,
        null,
        object instanceof DomainDescriptor ? object.relationId() : null);
  }

  /**
   * Returns the OID of the domain of a column or cast, and else that of the type of {@code value}.
   */
  int getDeclaredOid(Expression value) {
    ColumnDescriptor column = context.domainValues.get(value);
    return column == null
        ? PostgresTypes.getOid(value.type())
        : DomainDescriptor.getDeclaredOid(context.catalog, column);
  }

  /** Returns the default of {@code column}, or else that of its domain. */
  @Nullable String findDefault(ColumnDescriptor column) {
    return column.defaultSql() != null
        ? column.defaultSql()
        : DomainDescriptor.findDomain(context.catalog, column)
            .filter(domain -> !domain.isElementOf(column))
            .map(domain -> findDefault(domain.value()))
            .orElse(null);
  }

  boolean hasConstraints(ColumnDescriptor column) {
    return DomainDescriptor.findDomain(context.catalog, column)
        .filter(
            domain ->
                !domain.checks().isEmpty()
                    || !domain.value().isNullable()
                    || hasConstraints(domain.value()))
        .isPresent();
  }

  /**
   * Returns {@code value}, which raises 23502 or 23514 unless the domain of {@code declaration}
   * contains it.
   */
  Expression addChecks(Expression value, ColumnDescriptor declaration) {
    if (!hasConstraints(declaration)) {
      return value;
    }
    DomainDescriptor domain =
        DomainDescriptor.findDomain(context.catalog, declaration).orElseThrow();
    if (!domain.isElementOf(declaration)) {
      return addChecks(context.deferredValues.shareValue(value), domain);
    }
    Scope scope = Scope.createRoot(context);
    return new CallBinder(scope, scope.enterClause(Clause.VALUES))
        .expandFunction(
            domain.name(),
            new SqlFunction(
                List.of(value.type()),
                "CASE WHEN (SELECT count(element::%s) FROM unnest($1) AS element) >= 0 THEN $1 END"
                    .formatted(ObjectReferences.Name.of(domain).toSql())),
            List.of(value));
  }

  /**
   * As {@link #addChecks}, unless {@code source}, from which {@code value} was converted, has that
   * domain. As in PostgreSQL, such a value passes, even if it is the NULL of an outer join.
   */
  Expression addChecksUnlessDeclared(
      Expression value, Expression source, ColumnDescriptor declaration) {
    return hasDomainOf(source, declaration) ? value : addChecks(value, declaration);
  }

  boolean hasDomainOf(Expression value, ColumnDescriptor declaration) {
    ColumnDescriptor own = context.domainValues.get(value);
    return own != null && Objects.equals(own.domainId(), declaration.domainId());
  }

  /**
   * Raises 23502 or 23514 at once unless the domain of {@code declaration} contains {@code value}.
   */
  void checkValue(@Nullable Object value, ColumnDescriptor declaration) {
    DomainDescriptor domain =
        DomainDescriptor.findDomain(context.catalog, declaration).orElse(null);
    if (domain == null) {
      return;
    }
    Column column = context.ids.createColumn("value", domain.value().type());
    Expression test = addChecks(column, domain);
    List<? extends @Nullable Object> elements =
        !domain.isElementOf(declaration)
            ? Collections.singletonList(value)
            : value instanceof List<?> array ? array : List.of();
    for (Object element : elements) {
      var _ =
          ConstantEvaluator.evaluate(
              Expressions.substitute(test, Map.of(column, new Constant(column.type(), element))),
              context.factory.getEvaluationContext());
    }
  }

  Expression addChecks(Expression value, DomainDescriptor domain) {
    Expression checked = addChecks(value, domain.value());
    String name = SchemaNames.describeName(domain.schema(), domain.name());
    if (!domain.value().isNullable()) {
      checked =
          addCheck(
              checked,
              new IsNull(value),
              Constant.TRUE,
              "domain " + name + " does not allow null values");
    }
    RowExpressions expressions = new RowExpressions(context, createValueTable(domain));
    for (TableConstraint.Check check : domain.checks()) {
      if (context.skippedDomainChecks.contains(check)) {
        continue;
      }
      Expression violation =
          Expressions.substitute(
              expressions.bindViolation(check),
              Map.of(
                  expressions.row().getFirst(),
                  context.coerce(
                      value, expressions.row().getFirst().type(), CoercionContext.ASSIGNMENT)));
      checked =
          addCheck(
              checked,
              context.factory.foldConstants(violation),
              Constant.FALSE,
              "value for domain %s violates check constraint \"%s\"".formatted(name, check.name()));
    }
    return checked;
  }

  private Expression addCheck(
      Expression value, Expression violation, Constant isNullCheck, String message) {
    return context.factory.createCall(
        UserTypeFunctions.DOMAIN_CHECK_NAME,
        List.of(value, violation, isNullCheck, new Constant(SqlType.TEXT, message)));
  }
}
