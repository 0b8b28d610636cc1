package dev.convoy.server.session;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The prepared statements and portals of a session. The unnamed ones have the empty name. */
public final class SessionObjects {
  private static final int MAX_PREPARED_QUERY_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1000;
  private static final int EXTRA_CLEANUP_COUNT = 100;

  private final Map<String, PreparedQuery> preparedQueries = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private final Map<String, Long> portalNumbers = new HashMap<>();
  private long lastPortalNumber;

  private final Set<String> publishedPortalNames;

  private final SessionMemory memory;

  SessionObjects(Set<String> publishedPortalNames, SessionMemory memory) {
    this.memory = memory;
    this.publishedPortalNames = publishedPortalNames;
  }

  public void addPreparedQuery(String name, PreparedQuery query) {
    if (!name.isEmpty() && preparedQueries.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }

    if (name.isEmpty()) {
      memory.resizeUnnamed(SessionMemory.estimateBytes(query));
    } else {
      checkLimit(preparedQueries.keySet(), MAX_PREPARED_QUERY_COUNT, query, "prepared statements");
      memory.reserveNamed(name.length() + SessionMemory.estimateBytes(query), query.isCleanup());
    }
    preparedQueries.put(name, query);
  }

  public PreparedQuery getPreparedQuery(String name) {
    PreparedQuery query = preparedQueries.get(name);
    if (query == null) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return query;
  }

  public void removePreparedQuery(String name) {
    PreparedQuery query = preparedQueries.remove(name);
    if (name.isEmpty()) {
      memory.resizeUnnamed(0);
    } else if (query != null) {
      memory.releaseNamed(name.length() + SessionMemory.estimateBytes(query));
    }
  }

  void removeNamedPreparedQueries() {
    preparedQueries.keySet().stream()
        .filter(name -> !name.isEmpty())
        .toList()
        .forEach(this::removePreparedQuery);
  }

  public void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      closePortal(name);
    } else if (portals.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    if (name.isEmpty()) {
      memory.resizeUnnamedPortal(portal.getParameters());
    } else {
      checkLimit(portals.keySet(), MAX_PORTAL_COUNT, portal.getQuery(), "portals");
      memory.reserveNamed(
          name.length() + SessionMemory.estimateBytes(portal), portal.getQuery().isCleanup());
    }
    portals.put(name, portal);
    portalNumbers.put(name, ++lastPortalNumber);
    publishedPortalNames.add(name);
  }

  public Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  /** Closes a portal at the client's request. A suspended FETCH from it keeps its rows. */
  public void closeCursor(String name) {
    Portal portal = portals.get(name);
    if (portal != null) {
      portal.prepareClose();
    }
    closePortal(name);
  }

  public void closePortal(String name) {
    publishedPortalNames.remove(name);
    Portal portal = portals.remove(name);
    if (portal != null) {
      portalNumbers.remove(name);
      if (name.isEmpty()) {
        memory.resizeUnnamedPortal(List.of());
      } else {
        memory.releaseNamed(name.length() + SessionMemory.estimateBytes(portal));
      }
      portal.close();
    }
  }

  Set<Portal> getOpenPortals() {
    return Set.copyOf(portals.values());
  }

  void deactivatePortals(boolean isFailure) {
    portals.values().forEach(portal -> portal.deactivate(isFailure));
  }

  /** Portals are numbered from 1, in the order of their creation. */
  long getLastPortalNumber() {
    return lastPortalNumber;
  }

  void closePortalsAfter(long portalNumber) {
    portalNumbers.entrySet().stream()
        .filter(entry -> entry.getValue() > portalNumber)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::closePortal);
  }

  void closeAllPortals() {
    closePortalsAfter(0);
  }

  /** Returns whether there is a named portal, or the unnamed one is suspended. */
  boolean hasCursors() {
    Portal unnamed = portals.get("");
    return portals.size() > (unnamed == null || unnamed.hasOpenRows() ? 0 : 1);
  }

  /** The unnamed object is exempt, because a client needs it to roll back and to deallocate. */
  private static void checkLimit(
      Set<String> names, int limit, PreparedQuery query, String description) {
    if (names.size() - (names.contains("") ? 1 : 0)
        >= limit + (query.isCleanup() ? EXTRA_CLEANUP_COUNT : 0)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have at most " + limit + " " + description);
    }
  }
}
