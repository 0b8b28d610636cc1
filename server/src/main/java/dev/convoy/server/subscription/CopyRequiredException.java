package dev.convoy.server.subscription;

import java.util.Set;

/** The source has changed the rows of some tables in a way that its stream does not show. */
final class CopyRequiredException extends RuntimeException {
  private final transient Set<Long> relationIds;

  CopyRequiredException(Set<Long> relationIds, String reason) {
    super(reason);
    this.relationIds = Set.copyOf(relationIds);
  }

  Set<Long> getRelationIds() {
    return relationIds;
  }
}
