package dev.convoy.server.security;

import dev.convoy.cluster.Transaction;
import java.util.Map;

/**
 * Changes roles and access control lists in a transaction, which fails with 40001 if another one
 * changes the same entry.
 */
public record AccessStore(Transaction transaction) {
  /** Returns the newest state, with the changes made so far. */
  public AccessCatalog readCatalog() {
    return new AccessCatalog(transaction.readLatestProperties());
  }

  public void putRole(Role role) {
    transaction.setProperty(
        AccessCatalog.ROLE_KEY_PREFIX + role.name(), RoleCodec.encodeRole(role));
  }

  public void removeRole(String name) {
    transaction.setProperty(AccessCatalog.ROLE_KEY_PREFIX + name, null);
    removeList(Securable.ofFutureRelations(name));
  }

  public void requireUnchangedRole(String name) {
    transaction.requireUnchangedProperty(AccessCatalog.ROLE_KEY_PREFIX + name);
  }

  public void putList(Securable object, AccessControlList list) {
    transaction.setProperty(AccessCatalog.getKey(object), AccessCatalog.encodeRecord(list));
  }

  public void removeList(Securable object) {
    transaction.setProperty(AccessCatalog.getKey(object), null);
  }

  public void requireUnchangedList(Securable object) {
    transaction.requireUnchangedProperty(AccessCatalog.getKey(object));
  }

  public void putDefaultSettings(Map<String, String> values) {
    transaction.setProperty(
        AccessCatalog.SETTINGS_KEY,
        AccessCatalog.encodeRecord(new AccessCatalog.DefaultSettings(values)));
  }
}
