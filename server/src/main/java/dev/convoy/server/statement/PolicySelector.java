package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaVersions;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.ObjectKeys;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the policies for the current role, or for the owner of the view that names the table. */
public record PolicySelector(StatementContext context) implements PolicyProvider {
  static PolicyProvider createFor(StatementContext context, Statement statement) {
    boolean readsNoRows =
        statement instanceof Statement.CreateView
            || statement instanceof Statement.LockTable
            || statement instanceof Statement.AlterTable;
    return readsNoRows ? NONE : new PolicySelector(context);
  }

  /**
   * Returns whether each write to {@code table} must be bound by itself, for its policies or column
   * privileges.
   */
  public boolean isRestricted(TableDescriptor table) {
    return context.authorizer().hasColumnGrant(Securable.of(table), _ -> true)
        || findPolicies(table.schema(), table.name(), null).isPresent();
  }

  @Override
  public Optional<List<RowPolicy>> findPolicies(
      String schema, String name, @Nullable ViewDescriptor enclosingView) {
    Optional<List<RowPolicy>> policies = selectPolicies(schema, name, enclosingView);
    if (policies.isPresent()) {
      context
          .transaction()
          .getLocks()
          .findSchemaVersions()
          .ifPresent(
              versions ->
                  requireSameMeaning(versions, ObjectKeys.formatName(schema, name), enclosingView));
    }
    return policies;
  }

  /**
   * The latest policies of {@code tableName} are bound in the snapshot, so all that they use must
   * be unchanged.
   */
  private void requireSameMeaning(
      SchemaVersions versions, String tableName, @Nullable ViewDescriptor enclosingView) {
    CatalogLookups lookups = new CatalogLookups(context);
    Statement.Select query = new Statement.Select(SqlParser.parseQuery("TABLE " + tableName));
    PolicyProvider policies =
        (schema, name, view) -> selectPolicies(schema, name, view == null ? enclosingView : view);
    var _ =
        StoredViews.tryBinding(
            () -> lookups.createBinder().bind(query, List.of(), ReadListener.NONE, policies));
    lookups.requireUnchanged(versions);
    lookups.requireSameColumnsForNewPolicies(versions);
  }

  private Optional<List<RowPolicy>> selectPolicies(
      String schema, String name, @Nullable ViewDescriptor enclosingView) {
    Authorizer authorizer = context.authorizer();
    if (enclosingView == null && authorizer.bypassesRowSecurity()) {
      return Optional.empty();
    }
    RelationDescriptor relation =
        context
            .snapshot()
            .getContents()
            .findRelation(new CatalogContents.Name(schema, name))
            .orElse(null);
    if (relation == null) {
      return Optional.empty();
    }
    RowSecurity security = authorizer.getRowSecurity(relation);
    if (!security.isEnabled()) {
      return Optional.empty();
    }
    Authorizer role = enclosingView == null ? authorizer : getOwner(enclosingView);
    if (role.bypassesRowSecurity()
        || (!security.isForced() && role.isOwner(Securable.of(relation)))) {
      return Optional.empty();
    }
    if (!context.settings().isEnabled(Setting.ROW_SECURITY)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "query would be affected by row-level security policy for table \"" + name + "\"");
    }
    // The constants of a plan can come from the statistics of hidden rows.
    context.trace().hideKeyValues();
    return Optional.of(
        security.policies().stream()
            .filter(policy -> policy.roleNames().stream().anyMatch(role::isMemberOf))
            .toList());
  }

  private Authorizer getOwner(ViewDescriptor view) {
    List<Authorizer> owners = context.authorizer().forViewOwners(view);
    if (owners.size() > 1) {
      throw CatalogContents.createConcurrentChangeFailure(view.name());
    }
    return owners.getFirst();
  }
}
