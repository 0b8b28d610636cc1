package dev.convoy.cluster.loss;

import com.google.common.primitives.Ints;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of {@code table} that store a sort key which their enum lacks, because its {@code ADD
 * VALUE} is lost. The next added label would take that key, so a recovered table has them as text.
 */
record LostLabels(TableDescriptor table, Set<Integer> ordinals) {
  /** Reads all enum columns of {@code source}. */
  static LostLabels findIn(ShardSource source, Collection<Integer> groupIds) {
    List<SqlType> types = source.table().getColumnTypes();
    List<Integer> enumOrdinals =
        IntStream.range(0, types.size())
            .filter(ordinal -> types.get(ordinal).getScalarType().enumType() != null)
            .boxed()
            .toList();
    Set<Integer> ordinals = ConcurrentHashMap.newKeySet();
    for (int groupId : enumOrdinals.isEmpty() ? List.<Integer>of() : groupIds) {
      source.readColumns(
          groupId,
          Ints.toArray(enumOrdinals),
          rows -> {
            for (int column = 0; column < enumOrdinals.size(); column++) {
              EnumType type = types.get(enumOrdinals.get(column)).getScalarType().getEnumType();
              for (int row = 0; row < rows.getRowCount(); row++) {
                if (hasLostKey(type, rows.getVector(column).getValue(row))) {
                  ordinals.add(enumOrdinals.get(column));
                }
              }
            }
          });
    }
    return new LostLabels(source.table(), ordinals);
  }

  /**
   * Adds the columns whose enum {@code contents} lacks or defines differently. They have the type
   * that a shard has stored, which no new table can use.
   */
  LostLabels includeChangedEnums(CatalogContents contents) {
    Set<Integer> allOrdinals = new HashSet<>(ordinals);
    for (int ordinal = 0; ordinal < table.columns().size(); ordinal++) {
      EnumType type = table.columns().get(ordinal).type().getScalarType().enumType();
      if (type != null
          && !contents.findRelation(type.typeId()).equals(Optional.of(new EnumDescriptor(type)))) {
        allOrdinals.add(ordinal);
      }
    }
    return new LostLabels(table, allOrdinals);
  }

  private static boolean hasLostKey(EnumType type, @Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().anyMatch(element -> hasLostKey(type, element))
        : value instanceof Long key && Collections.binarySearch(type.sortKeys(), key) < 0;
  }

  /** Returns {@code columns}, which correspond to those of the table, with text for these enums. */
  List<ColumnDescriptor> convertColumns(List<ColumnDescriptor> columns) {
    List<ColumnDescriptor> converted = new ArrayList<>(columns);
    for (int ordinal : ordinals) {
      converted.set(
          ordinal,
          new ColumnDescriptor(columns.get(ordinal).name(), convertType(ordinal), true, null));
    }
    return converted;
  }

  private SqlType convertType(int ordinal) {
    SqlType type = table.columns().get(ordinal).type();
    return ordinals.contains(ordinal) ? type.withScalarType(SqlType.TEXT) : type;
  }

  /** Converts {@code rows} of the table to the types of {@link #convertColumns}. */
  Batch convertRows(Batch rows) {
    if (ordinals.isEmpty()) {
      return rows;
    }
    BatchBuilder output =
        new BatchBuilder(
            IntStream.range(0, rows.getColumnCount()).mapToObj(this::convertType).toList());
    for (int row = 0; row < rows.getRowCount(); row++) {
      List<@Nullable Object> values = new ArrayList<>(rows.getRow(row));
      for (int ordinal : ordinals) {
        EnumType type = table.columns().get(ordinal).type().getScalarType().getEnumType();
        values.set(ordinal, formatValue(type, values.get(ordinal)));
      }
      output.appendValues(values);
    }
    return output.toBatch();
  }

  private static @Nullable Object formatValue(EnumType type, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case List<?> elements ->
          elements.stream().map(element -> formatValue(type, element)).toList();
      default -> hasLostKey(type, value) ? "lost label " + value : type.getLabel((Long) value);
    };
  }
}
