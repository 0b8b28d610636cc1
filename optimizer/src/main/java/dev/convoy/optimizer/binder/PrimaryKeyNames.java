package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names a new primary key. Its index shares the names of the schema's tables, views and indexes.
 */
final class PrimaryKeyNames {
  private PrimaryKeyNames() {}

  /**
   * Returns {@code table} with {@code givenName} for its key, or else with the first unused of
   * TABLE_pkey, TABLE_pkey1 and so on. Raises 42P07 if {@code givenName} is in use.
   */
  static TableDescriptor assignName(
      Catalog catalog, TableDescriptor table, @Nullable String givenName) {
    if (table.primaryKey().isEmpty()) {
      return table;
    }
    if (givenName != null) {
      if (isInUse(catalog, table, givenName)) {
        throw new SqlException(
            SqlState.DUPLICATE_TABLE, "relation \"" + givenName + "\" already exists");
      }
      return table.withPrimaryKeyName(givenName);
    }
    for (int number = 0; ; number++) {
      String name =
          Strings.truncateName(
              table.name(), TableDescriptor.PRIMARY_KEY_SUFFIX + (number == 0 ? "" : number));
      if (!isInUse(catalog, table, name)) {
        return table.withPrimaryKeyName(name);
      }
    }
  }

  /** As {@link #assignName}, for CREATE TABLE. A restore keeps a name that is in use. */
  static TableDescriptor assignFirstName(
      BindingContext context, TableDescriptor table, @Nullable String givenName) {
    return context.definitionRules.isRestoring() && givenName != null
        ? table.withPrimaryKeyName(givenName)
        : assignName(context.catalog, table, givenName);
  }

  private static boolean isInUse(Catalog catalog, TableDescriptor table, String name) {
    return name.equals(table.name())
        || catalog.findTable(table.schema(), name).isPresent()
        || catalog.findView(table.schema(), name).isPresent()
        || catalog.listTablesWithPrimaryKey(table.schema(), name).stream()
            .anyMatch(other -> !other.name().equals(table.name()))
        || catalog.findIndex(table.schema(), name).isPresent();
  }

  static void requireNoKey(String tableName, List<String> primaryKey) {
    if (!primaryKey.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + tableName + "\" are not allowed");
    }
  }
}
