package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The user's objects. Immutable; the maps keep the order of creation. */
public record Schema(
    Map<Name, TableDescriptor> tables,
    Map<Name, ViewDescriptor> views,
    Map<String, String> properties) {
  public static final Schema EMPTY = new Schema(Map.of(), Map.of(), Map.of());

  /** Tables and views share one name space. */
  public record Name(String schema, String name) {
    static Name of(TableDescriptor table) {
      return new Name(table.schema(), table.name());
    }

    static Name of(ViewDescriptor view) {
      return new Name(view.schema(), view.name());
    }
  }

  public Optional<TableDescriptor> findTable(long tableId) {
    return tables.values().stream().filter(table -> table.tableId() == tableId).findFirst();
  }

  public Set<Long> listTableIds() {
    return tables.values().stream().map(TableDescriptor::tableId).collect(Collectors.toSet());
  }

  /**
   * Throws 42P07 for a name in use, and 40001 for an object that another transaction has changed.
   */
  public Schema applyChanges(List<SchemaChange> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Schema copy =
        new Schema(
            new LinkedHashMap<>(tables),
            new LinkedHashMap<>(views),
            new LinkedHashMap<>(properties));
    changes.forEach(copy::applyInPlace);
    return copy;
  }

  private void applyInPlace(SchemaChange change) {
    switch (change) {
      case SchemaChange.CreateTable(TableDescriptor table) -> addTable(table);
      case SchemaChange.DropTable(TableDescriptor table, _) -> removeTable(table);
      case SchemaChange.AlterTable(TableDescriptor previous, TableDescriptor table) -> {
        removeTable(previous);
        addTable(table);
      }
      case SchemaChange.CreateView(ViewDescriptor view, boolean isReplaceAllowed) -> {
        if (!isReplaceAllowed || !views.containsKey(Name.of(view))) {
          requireUnused(Name.of(view));
        }
        views.put(Name.of(view), view);
      }
      case SchemaChange.DropView(ViewDescriptor view) -> {
        if (views.remove(Name.of(view)) == null) {
          throw createConcurrentChangeFailure(view.name());
        }
      }
      case SchemaChange.SetProperty(String key, String value) ->
          properties.compute(key, (_, _) -> value);
      case SchemaChange.RequireProperty(String key, String value) -> {
        if (!Objects.equals(properties.get(key), value)) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access due to a concurrent change of \"" + key + "\"");
        }
      }
    }
  }

  private void addTable(TableDescriptor table) {
    requireUnused(Name.of(table));
    tables.put(Name.of(table), table);
  }

  private void removeTable(TableDescriptor table) {
    if (!tables.remove(Name.of(table), table)) {
      throw createConcurrentChangeFailure(table.name());
    }
  }

  private void requireUnused(Name name) {
    if (tables.containsKey(name) || views.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists");
    }
  }

  private static SqlException createConcurrentChangeFailure(String name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change of relation \"" + name + "\"");
  }
}
