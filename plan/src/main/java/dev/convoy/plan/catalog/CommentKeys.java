package dev.convoy.plan.catalog;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** The stored keys of the comments on an object and on its parts. A rename changes no key. */
public final class CommentKeys {
  public static final String OBJECT = "";

  private CommentKeys() {}

  public static String getColumnKey(int columnId) {
    return "column " + columnId;
  }

  /** An index without a nonce is identified by its name. */
  public static String getIndexKey(IndexDescriptor index) {
    return index.nonce() == null
        ? "named index " + index.storage().name()
        : "index " + index.nonce();
  }

  public static String getConstraintKey(TableConstraint constraint) {
    return "constraint " + constraint.constraintId();
  }

  public static String getPrimaryConstraintKey(RelationDescriptor.Table table) {
    return "primary key "
        + table.descriptor().primaryKey().stream().map(table.columnIds()::get).toList();
  }

  public static String getConstraintKey(IndexDescriptor index) {
    return "constraint of " + getIndexKey(index);
  }

  public static String getPrimaryIndexKey(RelationDescriptor.Table table) {
    return "index of " + getPrimaryConstraintKey(table);
  }

  public static Set<String> listKeys(RelationDescriptor object, Catalog catalog) {
    Set<String> keys = new HashSet<>(Set.of(OBJECT));
    object.columnIds().forEach(columnId -> keys.add(getColumnKey(columnId)));
    if (object instanceof RelationDescriptor.Table table) {
      if (!table.descriptor().primaryKey().isEmpty()) {
        Collections.addAll(keys, getPrimaryConstraintKey(table), getPrimaryIndexKey(table));
      }
      table.constraints().forEach(constraint -> keys.add(getConstraintKey(constraint)));
      catalog
          .getIndexes(table.descriptor().tableId())
          .forEach(index -> Collections.addAll(keys, getIndexKey(index), getConstraintKey(index)));
    }
    return keys;
  }
}
