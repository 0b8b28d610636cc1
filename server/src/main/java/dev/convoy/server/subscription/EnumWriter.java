package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the local enum with the name of a source's enum all of its labels, in their order. */
record EnumWriter(SubscriberSession session, PublishedTable.EnumDefinition definition) {
  /** Repeating this changes nothing. {@code previous} identifies the renamed labels. */
  void writeEnum(PublishedTable.@Nullable EnumDefinition previous) {
    if (!session
        .readCatalog()
        .containsRelation(new CatalogContents.Name(definition.schema(), definition.name()))) {
      session.executeSql(
          "CREATE SCHEMA IF NOT EXISTS " + SourceConnection.quoteName(definition.schema()));
      session.executeSql(
          "CREATE TYPE %s AS ENUM (%s)"
              .formatted(
                  getName(),
                  String.join(
                      ", ", Lists.transform(definition.labels(), SchemaFormatter::quoteLiteral))));
      return;
    }
    List<String> labels = definition.labels();
    if (previous != null && definition.hasRenamedLabel(previous)) {
      renameLabels(previous);
    }
    List<?> localLabels = readLabels();
    for (int index = 0; index < labels.size(); index++) {
      if (localLabels.contains(labels.get(index))) {
        continue;
      }
      if (index > 0) {
        alterEnum("ADD VALUE %s AFTER %s", labels.get(index), labels.get(index - 1));
      } else if (localLabels.isEmpty()) {
        alterEnum("ADD VALUE %s", labels.getFirst());
      } else {
        alterEnum("ADD VALUE %s BEFORE %s", labels.getFirst(), (String) localLabels.getFirst());
      }
    }
    if (!hasLabels(labels)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "enum "
              + getName()
              + " has its labels in another order than on the source; rename or drop it");
    }
  }

  /** Two labels may have been exchanged, so each first gets a temporary name. */
  private void renameLabels(PublishedTable.EnumDefinition previous) {
    if (hasLabels(definition.labels())) {
      return;
    }
    List<?> localLabels = readLabels();
    List<String> reusableLabels = hasLabels(previous.labels()) ? previous.labels() : List.of();
    Map<String, String> labelsByTemporaryName = new HashMap<>();
    for (int index = 0; index < previous.labels().size(); index++) {
      int newIndex = definition.labelOids().indexOf(previous.labelOids().get(index));
      if (newIndex < 0 || !localLabels.contains(previous.labels().get(index))) {
        continue;
      }
      String label = definition.labels().get(newIndex);
      if (reusableLabels.contains(label) || !localLabels.contains(label)) {
        String temporaryName = TableDefinitions.TEMPORARY_PREFIX + index;
        alterEnum("RENAME VALUE %s TO %s", previous.labels().get(index), temporaryName);
        labelsByTemporaryName.put(temporaryName, label);
      }
    }
    labelsByTemporaryName.forEach((name, label) -> alterEnum("RENAME VALUE %s TO %s", name, label));
  }

  /** Returns whether the local enum has all {@code labels}, in their order. */
  private boolean hasLabels(List<String> labels) {
    return readLabels().stream().filter(labels::contains).toList().equals(labels);
  }

  private List<?> readLabels() {
    return (List<?>)
        requireNonNull(
            requireNonNull(session.executeSql("SELECT enum_range(NULL::" + getName() + ")::text[]"))
                .getVector(0)
                .getValue(0));
  }

  private void alterEnum(String format, String... labels) {
    session.executeSql(
        "ALTER TYPE "
            + getName()
            + " "
            + format.formatted(Stream.of(labels).map(SchemaFormatter::quoteLiteral).toArray()));
  }

  private String getName() {
    return TableDefinitions.formatName(definition.schema(), definition.name());
  }
}
