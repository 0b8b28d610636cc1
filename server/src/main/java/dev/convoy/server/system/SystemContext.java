package dev.convoy.server.system;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.server.activity.ClusterQueryLog;
import dev.convoy.server.activity.RoleIdentity;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.server.activity.Workload;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the system tables and functions of one statement are computed from. */
public record SystemContext(
    int nodeId,
    Cluster cluster,
    Authorizer authorizer,
    Snapshot snapshot,
    ClusterQueryLog queryLog,
    SessionRegistry sessions,
    SessionActivity session,
    StatementTrace trace,
    Settings settings,
    Workload workload,
    SubscriptionMonitor subscriptions,
    Supplier<OptimizerSettings> optimizerSettings) {
  public static final String DATABASE_NAME = Securable.DATABASE.name();

  Catalog getCatalog() {
    return new SystemCatalog(snapshot.getCatalog(), session.getTemporarySchema());
  }

  public StoredViews getStoredViews() {
    return new StoredViews(getCatalog(), getFunctions());
  }

  SystemFunctions getFunctions() {
    return new SystemFunctions(session, settings, snapshot, this::getSearchPath);
  }

  AccessCatalog getAccessCatalog() {
    return AccessCatalog.of(snapshot);
  }

  /** Returns the roles that apply to the statement, or those of a retained snapshot. */
  AccessCatalog getCurrentAccessCatalog() {
    return readsRetainedSnapshot() ? getAccessCatalog() : authorizer.getLatestCatalog();
  }

  /** As {@link #getCurrentAccessCatalog}, for the privileges on an object of the snapshot. */
  AccessControlList getCurrentList(Securable object) {
    return readsRetainedSnapshot()
        ? getAccessCatalog().getList(object)
        : authorizer.getLatestList(object);
  }

  private boolean readsRetainedSnapshot() {
    return settings.getCount(Setting.SNAPSHOT_ID) != 0;
  }

  /** Returns the user whose statements the session may see, or null if it may see all. */
  @Nullable RoleIdentity getVisibleOwner() {
    return authorizer.isSuperuser() ? null : RoleIdentity.of(authorizer.getRole());
  }

  /**
   * Returns whether {@code statement} ran in this session as the role of {@code authorizer}. In a
   * refresh, that is the view's owner, who may not see the caller's statements.
   */
  boolean isOwnStatement(StatementTrace statement) {
    return session.hasStarted(statement)
        && authorizer.getRoleName().equals(statement.getRoleName());
  }

  SearchPath getSearchPath() {
    return authorizer.resolveSearchPath(settings.getValue(Setting.SEARCH_PATH));
  }

  public Map<String, String> getComments(RelationDescriptor object) {
    return snapshot.getContents().find(CatalogMap.COMMENTS, object.relationId()).orElse(Map.of());
  }

  /**
   * Returns the rows of {@code convoy.definitions}, which a logical backup reads without writing.
   */
  List<Definition> listDefinitionRows() {
    boolean requiresPositions =
        readsRetainedSnapshot() || settings.isEnabled(Setting.TRANSACTION_READ_ONLY);
    return new DefinitionLister(this, requiresPositions).listDefinitions();
  }

  public List<BackupCatalog.Definition> listDefinitions() {
    return new DefinitionLister(this, /* requiresPositions= */ true)
        .listDefinitions().stream()
            .map(
                definition ->
                    new BackupCatalog.Definition(
                        definition.kind(),
                        definition.schema(),
                        definition.name(),
                        definition.sql()))
            .toList();
  }
}
