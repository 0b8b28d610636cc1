package dev.convoy.server.statement;

import java.util.HashSet;
import java.util.Set;

/**
 * Whether a transaction has changed privileges on all existing tables, and on whose future tables.
 * If it has done both, a table that such an owner creates before the commit would get neither.
 */
public final class GrantScopes {
  private final Set<String> futureOwnerNames = new HashSet<>();
  private boolean includesAllTables;

  void addAllTables() {
    includesAllTables = true;
  }

  void addFutureTables(String ownerName) {
    futureOwnerNames.add(ownerName);
  }

  /** Returns the roles whose concurrent creation of a relation must fail the commit. */
  Set<String> getConflictingOwnerNames() {
    return includesAllTables ? futureOwnerNames : Set.of();
  }
}
