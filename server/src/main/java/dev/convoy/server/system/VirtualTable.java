package dev.convoy.server.system;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A system table with one row per object of type {@code T}. */
final class VirtualTable<T> {
  private final String schema;
  private final String name;
  private final Function<SystemContext, List<T>> source;
  private final List<ColumnDescriptor> columns = new ArrayList<>();
  private final List<Function<SystemContext, Function<T, @Nullable Object>>> getterFactories =
      new ArrayList<>();

  VirtualTable(String schema, String name, Function<SystemContext, List<T>> source) {
    this.schema = schema;
    this.name = name;
    this.source = source;
  }

  /** Adds a column. {@code getter} returns a boxed value, or an Integer for an integer type. */
  VirtualTable<T> addColumn(String columnName, SqlType type, Function<T, @Nullable Object> getter) {
    return addContextColumn(columnName, type, _ -> getter);
  }

  /** Adds a column whose getter is created once for each read of the table. */
  VirtualTable<T> addContextColumn(
      String columnName,
      SqlType type,
      Function<SystemContext, Function<T, @Nullable Object>> getterFactory) {
    columns.add(new ColumnDescriptor(columnName, type, true, null));
    getterFactories.add(getterFactory);
    return this;
  }

  /**
   * Adds columns that have {@code value} in every row. {@code columnNames} is separated by spaces.
   */
  VirtualTable<T> addConstants(String columnNames, SqlType type, @Nullable Object value) {
    for (String columnName : columnNames.split(" ", -1)) {
      addColumn(columnName, type, _ -> value);
    }
    return this;
  }

  TableDescriptor createDescriptor(long tableId) {
    return new TableDescriptor(
        tableId,
        schema,
        name,
        List.copyOf(columns),
        TableDistribution.VIRTUAL,
        -1,
        List.of(),
        List.of());
  }

  Batch readRows(SystemContext context) {
    BatchBuilder rows = new BatchBuilder(columns.stream().map(ColumnDescriptor::type).toList());
    List<Function<T, @Nullable Object>> getters =
        getterFactories.stream().map(factory -> factory.apply(context)).toList();
    for (T object : source.apply(context)) {
      Cancellation.checkCancellation();
      rows.appendValues(getters.stream().map(getter -> box(getter.apply(object))).toList());
    }
    return rows.toBatch();
  }

  private static @Nullable Object box(@Nullable Object value) {
    return switch (value) {
      case Integer number -> Long.valueOf(number);
      case List<?> elements -> elements.stream().map(VirtualTable::box).toList();
      case null, default -> value;
    };
  }
}
