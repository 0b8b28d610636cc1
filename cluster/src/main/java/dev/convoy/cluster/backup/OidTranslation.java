package dev.convoy.cluster.backup;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the OIDs in the restored columns of {@code regclass} and its relatives by those of the
 * objects that now have their names. The keys of both maps are names of a {@link TypeKind}, and the
 * values are encoded {@link ObjectDirectory directories}.
 */
@Tag("OidTranslation")
record OidTranslation(
    Map<String, String> storedDirectories, Map<String, String> currentDirectories) {
  /** Returns the directories that the columns of {@code tables} need. */
  static Map<String, String> encodeDirectories(
      List<BackupCatalog.Table> tables, Function<TypeKind, ObjectDirectory> directories) {
    Map<String, String> encodings = new TreeMap<>();
    tables.stream()
        .flatMap(table -> streamNamedColumns(table.descriptor()))
        .map(column -> column.type().getScalarType().kind())
        .distinct()
        .forEach(kind -> encodings.put(kind.name(), directories.apply(kind).encode()));
    return encodings;
  }

  static Stream<ColumnDescriptor> streamNamedColumns(TableDescriptor table) {
    return table.columns().stream().filter(column -> isNamed(column.type()));
  }

  /** A {@code regproc} denotes a built-in function by the same OID in every cluster. */
  private static boolean isNamed(SqlType type) {
    return type.hasObjectNames() && type.getScalarType().kind() != TypeKind.REGPROC;
  }

  /**
   * Translates the batches of one table. Adds the names that the cluster lacks to {@code
   * missingNames}.
   */
  Function<Batch, Batch> createTranslator(TableDescriptor table, Set<String> missingNames) {
    List<SqlType> types = table.getColumnTypes();
    Map<Integer, Function<Object, Object>> mappersByOrdinal = new HashMap<>();
    for (int ordinal = 0; ordinal < types.size(); ordinal++) {
      if (isNamed(types.get(ordinal))) {
        mappersByOrdinal.put(
            ordinal, createMapper(types.get(ordinal).getScalarType().kind(), missingNames));
      }
    }
    return rows -> {
      BatchBuilder translated = new BatchBuilder(types);
      for (int row = 0; row < rows.getRowCount(); row++) {
        List<@Nullable Object> values = new ArrayList<>(rows.getRow(row));
        mappersByOrdinal.forEach(
            (ordinal, mapper) -> {
              Object value = values.get(ordinal);
              if (value != null) {
                values.set(ordinal, ObjectDirectory.mapElements(value, mapper::apply));
              }
            });
        translated.appendValues(values);
      }
      return translated.toBatch();
    };
  }

  private Function<Object, Object> createMapper(TypeKind kind, Set<String> missingNames) {
    ObjectDirectory stored =
        ObjectDirectory.decode(kind, storedDirectories.getOrDefault(kind.name(), "{}"));
    ObjectDirectory current =
        ObjectDirectory.decode(kind, currentDirectories.getOrDefault(kind.name(), "{}"));
    Map<Object, Object> translatedOids = new HashMap<>();
    return storedOid ->
        translatedOids.computeIfAbsent(
            storedOid,
            oid -> {
              String name = (String) stored.formatNames(oid);
              // The OID denoted no object.
              if (oid.equals(0L) || name.equals(oid.toString())) {
                return oid;
              }
              Long currentOid = current.findOid(name);
              if (currentOid == null) {
                missingNames.add(name);
                return oid;
              }
              return currentOid;
            });
  }
}
