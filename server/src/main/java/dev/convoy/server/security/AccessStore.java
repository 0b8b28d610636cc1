package dev.convoy.server.security;

import com.google.common.collect.Sets;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.plan.catalog.Catalog;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads and changes the newest roles and access control lists in a transaction, which fails with
 * 40001 if another one changes an entry that it has changed or relied on.
 */
public record AccessStore(Transaction transaction) {
  /** Increases whenever a role becomes an owner, a grantee or a group of another role. */
  private static final String REFERENCE_COUNT_KEY_PREFIX = "references/";

  /** Returns the newest state, with the changes made so far. */
  public AccessCatalog readCatalog() {
    return new AccessCatalog(transaction.readLatestSchema().properties());
  }

  /** Returns the tables and views of the state of {@link #readCatalog}. */
  public Catalog readRelations() {
    return new SchemaCatalog(transaction.readLatestSchema(), Map.of());
  }

  public void putRole(Role role) {
    Set<String> oldGroupNames =
        readCatalog().findRole(role.name()).map(Role::groupNames).orElse(Set.of());
    Sets.difference(role.groupNames(), oldGroupNames).forEach(this::recordReference);
    transaction.setProperty(
        AccessCatalog.ROLE_KEY_PREFIX + role.name(), RoleCodec.encodeRole(role));
  }

  /** Implies {@link #requireNoNewReference}. */
  public void removeRole(String name) {
    transaction.setProperty(AccessCatalog.ROLE_KEY_PREFIX + name, null);
    transaction.setProperty(REFERENCE_COUNT_KEY_PREFIX + name, null);
    removeList(Securable.ofFutureRelations(name));
  }

  /** The administrator is exempt, because it can neither be dropped nor lose a privilege. */
  public void requireUnchangedRole(String name) {
    if (!name.equals(Role.ADMINISTRATOR.name())) {
      transaction.requireUnchangedProperty(AccessCatalog.ROLE_KEY_PREFIX + name);
    }
  }

  /** As {@link #requireUnchangedRole}, for the role {@code name} and its groups at any depth. */
  public void requireUnchangedMemberships(String name) {
    readCatalog().listInheritedNames(name).forEach(this::requireUnchangedRole);
  }

  /** Fails the commit if another transaction makes the role an owner, a grantee or a group. */
  public void requireNoNewReference(String roleName) {
    requireUnchangedRole(roleName);
    transaction.requireUnchangedProperty(REFERENCE_COUNT_KEY_PREFIX + roleName);
  }

  /**
   * Fails the statement, or else the commit, unless the name of {@code relation} still denotes the
   * relation that it denotes in {@code snapshot}.
   */
  public void requireSameRelation(Securable relation, Snapshot snapshot) {
    if (!RelationIdentity.read(snapshot, relation.name())
        .equals(RelationIdentity.read(transaction.readLatestSchema(), relation.name()))) {
      throw CatalogContents.createConcurrentChangeFailure(relation.name());
    }
    requireSameRelation(relation);
  }

  /**
   * Fails the commit if another transaction creates a relation with the name of {@code relation}.
   */
  public void requireUnusedName(Securable relation) {
    if (transaction.readLatestSchema().containsRelation(relation.getRelationName())) {
      throw CatalogContents.createConcurrentChangeFailure(relation.name());
    }
    transaction.requireUnchangedProperty(RelationIdentity.getKey(relation.name()));
  }

  /** Gives a new relation its identity, and the default privileges of its owner. */
  public void addRelation(Securable relation, long uniqueId, String ownerName) {
    Securable defaults = Securable.ofFutureRelations(ownerName);
    requireUnchangedList(defaults);
    putRelation(
        relation,
        RelationIdentity.create(uniqueId),
        readCatalog().getList(defaults).createRelationList());
  }

  public void renameRelation(Securable relation, String newName) {
    putRelation(
        Securable.ofRelation(newName),
        RelationIdentity.read(transaction.readLatestSchema(), relation.name()),
        readCatalog().getList(relation));
    removeRelation(relation);
  }

  public void removeRelation(Securable relation) {
    transaction.setProperty(RelationIdentity.getKey(relation.name()), null);
    removeList(relation);
  }

  /** Replaces the list of an object of the newest state. */
  public void putList(Securable object, AccessControlList list) {
    AccessControlList oldList = readCatalog().getList(object);
    if (object.kind() == Securable.Kind.RELATION) {
      requireSameRelation(object);
    }
    if (!list.ownerName().equals(oldList.ownerName())) {
      recordReference(list.ownerName());
    }
    Sets.difference(list.grants().keySet(), oldList.grants().keySet())
        .forEach(this::recordReference);
    writeList(object, list);
  }

  public void requireUnchangedList(Securable object) {
    transaction.requireUnchangedProperty(AccessCatalog.getKey(object));
  }

  public void putDefaultSettings(Map<String, String> values) {
    transaction.setProperty(
        AccessCatalog.SETTINGS_KEY,
        AccessCatalog.encodeRecord(new AccessCatalog.DefaultSettings(values)));
  }

  private void requireSameRelation(Securable relation) {
    transaction.requireRelation(relation.getRelationName());
    transaction.requireUnchangedProperty(RelationIdentity.getKey(relation.name()));
  }

  private void putRelation(Securable relation, RelationIdentity identity, AccessControlList list) {
    transaction.setProperty(RelationIdentity.getKey(relation.name()), identity.value());
    Set<String> roleNames = new TreeSet<>(list.grants().keySet());
    roleNames.add(list.ownerName());
    roleNames.forEach(this::recordReference);
    writeList(relation, list);
  }

  private void recordReference(String roleName) {
    requireUnchangedRole(roleName);
    transaction.incrementProperty(REFERENCE_COUNT_KEY_PREFIX + roleName);
  }

  private void writeList(Securable object, AccessControlList list) {
    transaction.setProperty(AccessCatalog.getKey(object), AccessCatalog.encodeRecord(list));
  }

  private void removeList(Securable object) {
    transaction.setProperty(AccessCatalog.getKey(object), null);
  }
}
