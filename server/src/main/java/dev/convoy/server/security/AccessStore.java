package dev.convoy.server.security;

import com.google.common.collect.Sets;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogKey;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.types.ObjectKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads and changes the newest roles and access control lists in a transaction, which fails with
 * 40001 if another one changes an entry that it has changed or relied on.
 */
public record AccessStore(Transaction transaction) {

  /** Returns the newest state, with the changes made so far. */
  public AccessCatalog readCatalog() {
    return new AccessCatalog(transaction.readLatestSchema());
  }

  /** Returns the tables and views of the state of {@link #readCatalog}. */
  public Catalog readRelations() {
    return new SchemaCatalog(transaction.readLatestSchema(), Map.of());
  }

  public void putRole(Role role) {
    Set<String> oldGroupNames =
        readCatalog().findRole(role.name()).map(Role::groupNames).orElse(Set.of());
    Sets.difference(role.groupNames(), oldGroupNames).forEach(this::recordReference);
    transaction.putEntry(CatalogMap.ROLES, role.name(), role);
  }

  /** Implies {@link #requireNoNewReference}. */
  public void removeRole(String name) {
    transaction.putEntry(CatalogMap.ROLES, name, null);
    transaction.putEntry(CatalogMap.ROLE_REFERENCES, name, null);
    readCatalog().contents().getMap(CatalogMap.DEFAULT_PRIVILEGES).keySet().stream()
        .filter(scope -> scope.ownerName().equals(name))
        .forEach(scope -> transaction.putEntry(CatalogMap.DEFAULT_PRIVILEGES, scope, null));
  }

  /** The administrator is exempt, because it can neither be dropped nor lose a privilege. */
  public void requireUnchangedRole(String name) {
    if (!name.equals(Role.ADMINISTRATOR.name())) {
      transaction.requireUnchangedEntry(CatalogMap.ROLES, name);
    }
  }

  /** As {@link #requireUnchangedRole}, for the role {@code name} and its groups at any depth. */
  public void requireUnchangedMemberships(String name) {
    readCatalog().listInheritedNames(name).forEach(this::requireUnchangedRole);
  }

  /** Fails the commit if another transaction makes the role an owner, a grantee or a group. */
  public void requireNoNewReference(String roleName) {
    requireUnchangedRole(roleName);
    transaction.requireUnchangedEntry(CatalogMap.ROLE_REFERENCES, roleName);
  }

  /**
   * Fails the statement, or else the commit, unless the name of {@code relation} still denotes the
   * relation that it denotes in {@code snapshot}.
   */
  public void requireSameRelation(Securable relation, Snapshot snapshot) {
    requireSameRelation(relation, snapshot.getContents());
  }

  /** Gives a new relation the default privileges of its owner. */
  public void addRelation(long relationId, String schema, String ownerName) {
    List<Securable> defaults =
        List.of(
            Securable.ofFutureRelations(ObjectKind.NO_SCHEMA, ownerName),
            Securable.ofFutureRelations(schema, ownerName));
    defaults.forEach(this::requireUnchangedList);
    addObject(
        relationId,
        readCatalog()
            .getList(defaults.getFirst())
            .createRelationList(readCatalog().getList(defaults.getLast())));
  }

  public void addObject(long relationId, AccessControlList list) {
    Set<String> roleNames = new TreeSet<>(list.grants().keySet());
    roleNames.add(list.ownerName());
    roleNames.forEach(this::recordReference);
    putNewList(relationId, list);
  }

  /** A temporary relation has no default privileges, and does not keep its owner from DROP ROLE. */
  public void addTemporaryRelation(long relationId, String ownerName) {
    putNewList(relationId, AccessControlList.create(ownerName, Map.of()));
  }

  private void putNewList(long relationId, AccessControlList list) {
    transaction.changeSchema(
        new SchemaChange.Put(CatalogMap.RELATION_PRIVILEGES.createEntry(relationId, list)));
  }

  /** Replaces the list of an object of the newest state. */
  public void putList(Securable object, AccessControlList list) {
    AccessControlList oldList = readCatalog().getList(object);
    if (object.hasRelationId()) {
      requireSameRelation(object, transaction.readLatestSchema());
    }
    if (!list.ownerName().equals(oldList.ownerName())
        || (object.isFutureRelationsOf(list.ownerName())
            && oldList.equals(object.createDefaultList()))) {
      recordReference(list.ownerName());
    }
    Sets.difference(list.listGranteeNames(), oldList.listGranteeNames())
        .forEach(this::recordReference);
    writeList(getKey(object), list);
  }

  public void requireUnchangedList(Securable object) {
    requireUnchangedList(getKey(object));
  }

  public void putDefaultSettings(Map<String, String> values) {
    transaction.putEntry(CatalogMap.DATABASE_SETTINGS, Securable.DATABASE.name(), values);
  }

  private void requireSameRelation(Securable relation, CatalogContents contents) {
    transaction.addPrecondition(
        contents
            .findRelation(relation.getRelationName())
            .map(SchemaChange.RequireName::of)
            .orElseThrow(() -> CatalogContents.createConcurrentChangeFailure(relation.name())));
  }

  /** Makes the transaction conflict with a concurrent DROP ROLE or DROP OWNED. */
  public void recordReference(String roleName) {
    requireUnchangedRole(roleName);
    transaction.changeSchema(new SchemaChange.CountRoleReference(roleName));
  }

  private CatalogKey<?, AccessControlList> getKey(Securable object) {
    return readCatalog()
        .findKey(object)
        .orElseThrow(() -> CatalogContents.createConcurrentChangeFailure(object.name()));
  }

  private <K extends Comparable<K>> void requireUnchangedList(
      CatalogKey<K, AccessControlList> key) {
    transaction.requireUnchangedEntry(key.map(), key.key());
  }

  private <K extends Comparable<K>> void writeList(
      CatalogKey<K, AccessControlList> key, AccessControlList list) {
    transaction.putEntry(key.map(), key.key(), list);
  }
}
