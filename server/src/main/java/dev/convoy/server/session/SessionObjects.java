package dev.convoy.server.session;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The prepared statements and portals of a session. The unnamed ones have the empty name. */
public final class SessionObjects {
  private static final int MAX_PREPARED_QUERY_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1000;

  private final Map<String, PreparedQuery> preparedQueries = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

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
    checkLimit(preparedQueries.size(), MAX_PREPARED_QUERY_COUNT, "prepared statements");
    if (name.isEmpty()) {
      memory.resizeUnnamed(SessionMemory.estimateBytes(query));
    } else {
      memory.reserveNamed(name.length() + SessionMemory.estimateBytes(query));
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
    checkLimit(portals.size(), MAX_PORTAL_COUNT, "portals");
    if (!name.isEmpty()) {
      memory.reserveNamed(name.length() + SessionMemory.estimateBytes(portal));
    }
    portals.put(name, portal);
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

  public void closePortal(String name) {
    publishedPortalNames.remove(name);
    Portal portal = portals.remove(name);
    if (portal != null) {
      if (!name.isEmpty()) {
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

  void closePortalsExcept(Set<Portal> keptPortals) {
    portals.keySet().stream()
        .filter(name -> !keptPortals.contains(portals.get(name)))
        .toList()
        .forEach(this::closePortal);
  }

  void closeAllPortals() {
    closePortalsExcept(Set.of());
  }

  boolean hasNamedPortals() {
    return portals.size() > (portals.containsKey("") ? 1 : 0);
  }

  private static void checkLimit(int count, int limit, String description) {
    if (count >= limit) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have at most " + limit + " " + description);
    }
  }
}
