package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.server.statement.DependentRewriter;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.ClusterVersion;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster version, and then converts the references of each stored definition in a
 * transaction of its own. A definition that is left out keeps its names, so the run can be
 * repeated. Each step must be idempotent.
 */
public record UpgradeFinalizer(NodeServices node) {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeFinalizer.class);
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Returns one line for each row of the view, or null. */
  public static final String OUTDATED_QUERY =
      "SELECT string_agg(kind || ' ' || schema_name || '.' || name || ': ' || reason, chr(10) ORDER BY schema_name, name, reason) FROM convoy.outdated_definitions";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /**
   * Returns once no conversion is pending, or the thread is interrupted. A first start with this
   * build raises the version by itself, and the metadata leader then converts the definitions.
   */
  public void completePendingConversion() {
    try {
      while (!tryCompleteConversion()) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      LOG.debug("The node stops, and leaves the conversion to the next metadata leader");
    }
  }

  private boolean tryCompleteConversion() throws InterruptedException {
    if (node.cluster().getState() != NodeState.UP) {
      return false;
    }
    try {
      try (Snapshot snapshot = node.cluster().acquireSnapshot()) {
        if (snapshot.getContents().getMap(CatalogMap.PENDING_CONVERSIONS).isEmpty()) {
          return true;
        }
      }
      if (node.cluster().isMetadataLeader()) {
        convertDefinitions();
      }
    } catch (SqlException failure) {
      LOG.warn("Cannot complete the check of the stored definitions yet: {}", failure.getMessage());
      Thread.sleep(RETRY_DELAY);
    }
    return false;
  }

  public void finalizeUpgrade() {
    node.cluster().finalizeUpgrade();
    convertDefinitions();
  }

  private void convertDefinitions() {
    try (InternalSession session =
        new InternalSession(node, Role.ADMINISTRATOR, "finalize-upgrade")) {
      Set<ClusterVersion> pendingVersions =
          session.readCatalog().getMap(CatalogMap.PENDING_CONVERSIONS).keySet();
      List<RelationDescriptor> objects =
          session.callInStatement(
              context ->
                  Securable.listOwnableObjects(context.getCatalog()).stream()
                      .filter(object -> !new DependentRewriter(context).isConverted(object))
                      .toList());
      objects.forEach(object -> convertObject(session, object));
      if (!pendingVersions.isEmpty()) {
        session.changeCatalog(
            transaction ->
                pendingVersions.forEach(
                    version ->
                        transaction.putEntry(CatalogMap.PENDING_CONVERSIONS, version, null)));
        session.commit();
        logOutdatedDefinitions(session);
      }
    }
  }

  private static void logOutdatedDefinitions(InternalSession session) {
    Object lines = requireNonNull(session.executeSql(OUTDATED_QUERY)).getVector(0).getValue(0);
    if (lines != null) {
      LOG.warn("Create these definitions of an earlier release again:\n{}", lines);
    }
    LOG.info("The stored definitions are converted");
  }

  private static void convertObject(InternalSession session, RelationDescriptor object) {
    for (int attempt = 1; ; attempt++) {
      try {
        var _ =
            session.callInStatement(
                context -> new DependentRewriter(context).convertReferences(object.relationId()));
        session.commit();
        return;
      } catch (SqlException failure) {
        session.rollBack();
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new SqlException(
              failure.getState(),
              "the cluster version is raised, but the definition of %s \"%s\" could not be converted; finalize the upgrade again: %s"
                  .formatted(object.getKind(), object.name(), failure.getMessage()),
              failure);
        }
      }
    }
  }
}
