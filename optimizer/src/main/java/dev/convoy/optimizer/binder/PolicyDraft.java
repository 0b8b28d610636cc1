package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The row security of a table while ALTER TABLE or a policy statement changes it. */
final class PolicyDraft {
  private final BindingContext context;
  private final TableDescriptor table;
  private RowSecurity security;

  PolicyDraft(BindingContext context, TableDescriptor table, RowSecurity security) {
    this.context = context;
    this.table = table;
    this.security = security;
  }

  /** The role names are as written: the caller resolves them. */
  RowSecurity getSecurity() {
    return security;
  }

  void applyChange(TableChange.SecurityChange change) {
    if (!SchemaNames.isUserSchema(table.schema())) {
      throw SqlException.createUnsupported("row security on a temporary table");
    }
    switch (change) {
      case TableChange.EnableRowSecurity(boolean isEnabled) ->
          security = new RowSecurity(isEnabled, security.isForced(), security.policies());
      case TableChange.ForceRowSecurity(boolean isForced) ->
          security = new RowSecurity(security.isEnabled(), isForced, security.policies());
      case TableChange.CreatePolicy create ->
          addPolicy(
              create.name(),
              new RowPolicy(
                  create.name(),
                  create.isPermissive(),
                  Command.valueOf(create.command()),
                  List.of("public"),
                  null,
                  null,
                  List.of()),
              create.clauses());
      case TableChange.AlterPolicy alter ->
          addPolicy(
              Objects.requireNonNullElse(alter.newName(), alter.name()),
              removePolicy(alter.name()),
              alter.clauses());
      case TableChange.DropPolicy(String name, boolean ifExists) -> {
        if (!ifExists || findPolicy(name).isPresent()) {
          var _ = removePolicy(name);
        }
      }
    }
  }

  void dropColumn(String columnName, boolean isCascade) {
    for (RowPolicy policy : listPoliciesOf(columnName)) {
      if (!isCascade) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop column %s because %s depends on it; use CASCADE to drop both"
                .formatted(columnName, describePolicy(policy.name())));
      }
      var _ = removePolicy(policy.name());
    }
  }

  void checkTypeChange(String columnName) {
    List<RowPolicy> policies = listPoliciesOf(columnName);
    if (!policies.isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"%s\", because %s uses it"
              .formatted(columnName, describePolicy(policies.getFirst().name())));
    }
  }

  void renameColumn(String columnName, String newName) {
    UnaryOperator<String> renamer = name -> name.equals(columnName) ? newName : name;
    security =
        security.withPolicies(
            security.policies().stream()
                .map(
                    policy ->
                        !policy.dependencies().isEmpty()
                            ? policy
                            : new RowPolicy(
                                policy.name(),
                                policy.isPermissive(),
                                policy.command(),
                                policy.roleNames(),
                                renameColumns(policy.usingSql(), renamer),
                                renameColumns(policy.checkSql(), renamer),
                                List.of())));
  }

  private static @Nullable String renameColumns(
      @Nullable String sql, UnaryOperator<String> renamer) {
    return sql == null ? null : SqlParser.renameColumns(sql, renamer);
  }

  private List<RowPolicy> listPoliciesOf(String columnName) {
    return security.policies().stream()
        .filter(
            policy ->
                policy.dependencies().isEmpty()
                    && Stream.of(policy.usingSql(), policy.checkSql())
                        .anyMatch(
                            sql ->
                                sql != null && SqlParser.listColumnNames(sql).contains(columnName)))
        .toList();
  }

  /** {@code base} supplies what {@code clauses} lack. */
  private void addPolicy(String name, RowPolicy base, TableChange.PolicyClauses clauses) {
    if (findPolicy(name).isPresent()) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, describePolicy(name) + " already exists");
    }
    Command command = base.command();
    if (clauses.checkSql() != null && (command == Command.SELECT || command == Command.DELETE)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
    }
    if (clauses.usingSql() != null && command == Command.INSERT) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
    }
    String usingSql =
        clauses.usingSql() == null ? base.usingSql() : normalizeCondition(clauses.usingSql());
    String checkSql =
        clauses.checkSql() == null ? base.checkSql() : normalizeCondition(clauses.checkSql());
    PolicyDependencies dependencies = new PolicyDependencies(context, table);
    usingSql = dependencies.qualifyRelations(usingSql);
    checkSql = dependencies.qualifyRelations(checkSql);
    RowPolicy policy =
        new RowPolicy(
            name,
            base.isPermissive(),
            command,
            Objects.requireNonNullElse(clauses.roleNames(), base.roleNames()),
            usingSql,
            checkSql,
            dependencies.listDependencies());
    security =
        security.withPolicies(Stream.concat(security.policies().stream(), Stream.of(policy)));
  }

  private String normalizeCondition(String sql) {
    return new RowExpressions(context, table)
        .normalizeCondition(sql, "policy expression", expressions -> expressions.bindPolicy(sql));
  }

  private RowPolicy removePolicy(String name) {
    RowPolicy policy =
        findPolicy(name)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_OBJECT, describePolicy(name) + " does not exist"));
    security =
        security.withPolicies(security.policies().stream().filter(other -> !other.equals(policy)));
    return policy;
  }

  private Optional<RowPolicy> findPolicy(String name) {
    return security.policies().stream().filter(policy -> policy.name().equals(name)).findFirst();
  }

  private String describePolicy(String name) {
    return "policy \"%s\" for table \"%s\"".formatted(name, table.name());
  }
}
