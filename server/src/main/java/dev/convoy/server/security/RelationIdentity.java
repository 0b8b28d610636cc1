package dev.convoy.server.security;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.Schema;
import java.util.Map;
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

  static RelationIdentity read(Schema schema, String relationName) {
    return decode(relationName, Optional.ofNullable(schema.properties().get(getKey(relationName))));
  }

  static String getKey(String relationName) {
    return KEY_PREFIX + relationName;
  }

  /**
   * Returns the relation of {@code schema} that has this identity, and had {@code formerName} in
   * another state.
   */
  Optional<Securable> findRelation(Schema schema, String formerName) {
    Optional<String> name =
        equals(read(schema, formerName))
            ? Optional.of(formerName)
            : schema.properties().entrySet().stream()
                .filter(entry -> entry.getValue().equals(value))
                .map(Map.Entry::getKey)
                .filter(key -> key.startsWith(KEY_PREFIX))
                .map(key -> key.substring(KEY_PREFIX.length()))
                .findFirst();
    return name.map(Securable::ofRelation)
        .filter(relation -> schema.containsRelation(relation.getRelationName()));
  }

  private static RelationIdentity decode(String relationName, Optional<String> property) {
    return new RelationIdentity(property.orElse("name " + relationName));
  }
}
