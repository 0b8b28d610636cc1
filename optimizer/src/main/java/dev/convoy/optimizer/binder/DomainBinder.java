package dev.convoy.optimizer.binder;

import com.google.common.collect.Iterables;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.Collation;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Binds CREATE DOMAIN and ALTER DOMAIN. */
record DomainBinder(BindingContext context) {
  BoundStatement bindCreation(Statement.CreateDomain create) {
    ColumnDefinition value = create.value();
    DomainDescriptor domain =
        applyChange(
            new DomainDescriptor(
                0,
                new ObjectBinder(context).getSchemaOfNewType(create.name()),
                create.name().name(),
                new UserTypes(context)
                    .resolveType(value.type())
                    .withName(value.name())
                    .withNullable(!value.isNotNull()),
                List.of()),
            new TableChange.SetDefault(value.name(), value.defaultSql()));
    DomainDescriptor base =
        DomainDescriptor.findDomain(context.catalog, domain.value()).orElse(null);
    if (base != null && base.isElementOf(domain.value())) {
      throw SqlException.createUnsupported("a domain over an array of domain " + base.name());
    }
    if (value.identity().kind() != IdentityKind.NONE) {
      throw createInvalidClause();
    }
    for (ConstraintDefinition constraint : create.constraints()) {
      domain = applyChange(domain, new TableChange.AddConstraint(constraint));
    }
    return new BoundStatement.CreateObject(domain);
  }

  BoundStatement bindAlteration(Statement.AlterDomain alter) {
    DomainDescriptor previous =
        (DomainDescriptor)
            new ObjectBinder(context).getTypeOrFunction(ObjectKind.DOMAIN, alter.name());
    DomainDescriptor domain = applyChange(previous, alter.change());
    DomainDescriptor addedRules =
        domain.withRules(
            new ColumnDescriptor(
                domain.value().name(),
                domain.value().type(),
                domain.value().isNullable() || !previous.value().isNullable(),
                null),
            domain.checks().stream()
                .filter(
                    check ->
                        check.isValidated()
                            && previous.checks().stream()
                                .noneMatch(
                                    old ->
                                        old.isValidated()
                                            && old.constraintId() == check.constraintId()))
                .toList());
    List<BoundStatement.Validation> validations = new ArrayList<>();
    if (!addedRules.checks().isEmpty() || !addedRules.value().isNullable()) {
      // Unlike the catalog's list of tables, the dependents include the temporary tables of other
      // sessions.
      for (RelationDescriptor.Table relation :
          Iterables.filter(
              new DependencyGraph(context.catalog)
                  .addDependents(List.of(previous), (_, used) -> used instanceof DomainDescriptor),
              RelationDescriptor.Table.class)) {
        TableDescriptor table = relation.descriptor();
        table.columns().stream()
            .filter(column -> usesDomain(column, domain))
            .forEach(
                column ->
                    validations.add(
                        new BoundStatement.Validation(
                            table, bindValidation(table, column, addedRules))));
      }
    }
    return new BoundStatement.AlterDomain(domain, validations);
  }

  private boolean usesDomain(ColumnDescriptor column, DomainDescriptor domain) {
    return DomainDescriptor.findDomain(context.catalog, column)
        .filter(own -> own.relationId() == domain.relationId() || usesDomain(own.value(), domain))
        .isPresent();
  }

  private BoundQuery bindValidation(
      TableDescriptor table, ColumnDescriptor column, DomainDescriptor domain) {
    Scan scan = FromBinder.createScan(context, table, false);
    PlanBuilder builder = new PlanBuilder(context, scan);
    Expression value = scan.columns().get(table.columns().indexOf(column));
    if (domain.isElementOf(column)) {
      SetCalls calls = new Block(context).setCalls;
      value = calls.addCall("unnest", List.of(value), domain.value().type());
      calls.addToPlan(builder, null);
    }
    Column checked = builder.computeColumn(new UserTypes(context).addChecks(value, domain));
    AggregateCall count =
        new AggregateCall(
            context.ids.createColumn("count", SqlType.BIGINT),
            "count",
            List.of(checked),
            false,
            null,
            List.of());
    return Binder.createQuery(
        context,
        Relation.create(
            new Aggregate(builder.getPlan(), List.of(), List.of(count), false), List.of("count")));
  }

  private DomainDescriptor applyChange(DomainDescriptor domain, TableChange change) {
    TableDescriptor table = new UserTypes(context).createValueTable(domain);
    ColumnDescriptor value = domain.value();
    ConstraintDraft checks =
        new ConstraintDraft(
            context, List.copyOf(domain.checks()), new UniqueIndexDraft(context, List.of()));
    switch (change) {
      // A stored domain without a default has the current one of its base.
      case TableChange.SetDefault(_, String sql)
          when sql == null && domain.value().domainId() != null ->
          value =
              value.withDefault(domain.relationId() == 0 ? findInheritedDefault(value) : "NULL");
      case TableChange.SetDefault(_, String sql) ->
          value = new DefinitionBinder(context).bindIndependentDefault(value.withDefault(sql));
      case TableChange.SetNullable(_, boolean isNullable) -> value = value.withNullable(isNullable);
      case TableChange.AddConstraint(ConstraintDefinition.Check check) ->
          checks.addCheck(
              table,
              new ConstraintDefinition.Check(
                  check.name() != null
                      ? check.name()
                      : IndexBinder.generateName(
                          domain.name(),
                          List.of(),
                          "_check",
                          name -> checks.findConstraint(name).isPresent()),
                  applyBaseCollation(value, check.conditionSql()),
                  check.isValidated()));
      case TableChange.RenameConstraint(String name, String newName) ->
          checks.renameConstraint(table, name, newName);
      case TableChange.ValidateConstraint(String name) -> checks.validateConstraint(table, name);
      case TableChange.DropConstraint drop -> {
        if (!drop.ifExists() || checks.findConstraint(drop.name()).isPresent()) {
          checks.dropConstraint(checks.getConstraint(table, drop.name()));
        }
      }
      default -> throw createInvalidClause();
    }
    return domain.withRules(value, checks.listChecks());
  }

  /**
   * Under the legacy rules, a stored check is bound with the collation of its domain, whereas
   * PostgreSQL gives VALUE that of the base type. COALESCE keeps that collation from overriding
   * those of other operands.
   */
  private String applyBaseCollation(ColumnDescriptor value, String conditionSql) {
    Collation collation =
        DomainDescriptor.findDomain(context.catalog, value)
            .map(base -> base.value().type().getScalarType().collation())
            .orElse(null);
    if (!context.collations.isLegacy()
        || collation == value.type().getCollation()
        || context.definitionRules.keepsArgumentCollation()
        || RowExpressions.containsQuery(SqlParser.parseExpression(conditionSql))) {
      return conditionSql;
    }
    return SqlParser.replaceColumns(
        conditionSql,
        name ->
            "(COALESCE(%s COLLATE \"%s\"))"
                .formatted(
                    StringFunctions.quoteIdentifier(name),
                    collation == null ? "C" : collation.getSqlName()));
  }

  private String findInheritedDefault(ColumnDescriptor value) {
    return Objects.requireNonNullElse(new UserTypes(context).findDefault(value), "NULL");
  }

  private static SqlException createInvalidClause() {
    return new SqlException(
        SqlState.SYNTAX_ERROR, "a domain can only have a default, NOT NULL and check constraints");
  }
}
