package dev.convoy.repository;

import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a catalog with their ids and dependencies: the rows of {@code convoy.objects}.
 * Both kinds of backup store it from cluster version 6 on.
 *
 * @param clusterId the cluster that has assigned the ids, which mean nothing in another one
 */
@Tag("ObjectGraph")
public record ObjectGraph(long clusterId, List<Node> nodes) {
  public static final long UNKNOWN_CLUSTER_ID = 0;
  public static final ObjectGraph EMPTY = new ObjectGraph(UNKNOWN_CLUSTER_ID, List.of());

  /**
   * A relation, type or function.
   *
   * @param kind that of its row in {@code convoy.definitions}
   * @param identity what follows DROP. Unlike the name of a function, it is equal in all clusters.
   * @param dependencyIds what its definition, constraints, policies and indexes are bound to
   * @param owningTableId the table with which a sequence is dropped
   * @param hasUntrackedReferences whether it has a quoted body, or computes the name of a sequence
   */
  @Tag("ObjectGraphNode")
  public record Node(
      long id,
      String kind,
      String schema,
      String name,
      String identity,
      List<Long> dependencyIds,
      @Nullable Long owningTableId,
      boolean hasUntrackedReferences) {
    public static final String SEQUENCE_KIND = "sequence";

    /** The sequence of an identity column, which cannot exist without its table. */
    public static final String IDENTITY_KIND = "identity";
  }
}
