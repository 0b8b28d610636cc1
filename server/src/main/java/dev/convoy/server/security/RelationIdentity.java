package dev.convoy.server.security;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.CatalogContents;
import java.util.Optional;

/**
 * Distinguishes a table or view from every other one that has or had its name. It survives a
 * rename, a rewrite, TRUNCATE and CREATE OR REPLACE VIEW. Stored as a property, except for a
 * relation of an earlier release, whose name is its identity until it is renamed.
 */
record RelationIdentity(String value) {
  private static final String KEY_PREFIX = "identity/";

  static RelationIdentity create(long uniqueId) {
    return new RelationIdentity("id " + uniqueId);
  }

  static RelationIdentity read(Snapshot snapshot, String relationName) {
    return decode(relationName, snapshot.findProperty(getKey(relationName)));
  }

  static RelationIdentity read(CatalogContents schema, String relationName) {
    return decode(relationName, Optional.ofNullable(schema.properties().get(getKey(relationName))));
  }

  static String getKey(String relationName) {
    return KEY_PREFIX + relationName;
  }

  /**
   * Returns the relation of {@code schema} that has this identity, and had {@code formerName} in
   * another state.
   */
  Optional<Securable> findRelation(CatalogContents schema, String formerName) {
    if (isIdentityOf(schema, formerName)) {
      return Optional.of(Securable.ofRelation(formerName));
    }
    return schema.properties().keySet().stream()
        .filter(key -> key.startsWith(KEY_PREFIX))
        .map(key -> key.substring(KEY_PREFIX.length()))
        .filter(name -> isIdentityOf(schema, name))
        .findFirst()
        .map(Securable::ofRelation);
  }

  private boolean isIdentityOf(CatalogContents schema, String relationName) {
    return equals(read(schema, relationName))
        && schema.containsRelation(Securable.ofRelation(relationName).getRelationName());
  }

  private static RelationIdentity decode(String relationName, Optional<String> property) {
    return new RelationIdentity(property.orElse("name " + relationName));
  }
}
