package dev.convoy.server.session;

import dev.convoy.cluster.access.Role;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.server.statement.DependentRewriter;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.types.SqlException;
import java.util.List;

/**
 * Raises the cluster version, and then converts the references of each stored definition in a
 * transaction of its own. A definition that is left out keeps its names, so the run can be
 * repeated.
 */
public record UpgradeFinalizer(NodeServices node) {
  private static final int MAX_ATTEMPT_COUNT = 5;

  public void finalizeUpgrade() {
    node.cluster().finalizeUpgrade();
    try (InternalSession session =
        new InternalSession(node, Role.ADMINISTRATOR, "finalize-upgrade")) {
      List<RelationDescriptor> objects =
          session.callInStatement(
              context ->
                  Securable.listOwnableObjects(context.getCatalog()).stream()
                      .filter(object -> !new DependentRewriter(context).isConverted(object))
                      .toList());
      objects.forEach(object -> convertObject(session, object));
    }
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
