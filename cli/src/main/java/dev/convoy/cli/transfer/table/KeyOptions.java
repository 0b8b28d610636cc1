package dev.convoy.cli.transfer.table;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.server.system.SchemaFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Chooses the shard key and the sort key of the tables that an import creates. */
public final class KeyOptions {
  @Option(
      names = "--shard-key",
      showDefaultValue = Visibility.NEVER,
      paramLabel = "TABLE=COLUMN",
      description = "Default: the first column of the primary key, else the first column.")
  private Map<String, String> shardKeys = new LinkedHashMap<>();

  @Option(
      names = "--sort-key",
      showDefaultValue = Visibility.NEVER,
      paramLabel = "TABLE=COLUMN,...",
      description =
          "Empty for none. Default: the first date or timestamp column, NOT NULL ones first.")
  private Map<String, String> sortKeys = new LinkedHashMap<>();

  @Option(
      names = "--replicate",
      showDefaultValue = Visibility.NEVER,
      paramLabel = "TABLE",
      split = ",",
      description = "Small tables to copy to every shard.")
  private List<String> replicatedTables = new ArrayList<>();

  /** Refuses an option that would have no effect. */
  public void checkTableNames(Collection<String> createdTables) {
    Stream.of(shardKeys.keySet(), sortKeys.keySet(), replicatedTables)
        .flatMap(Collection::stream)
        .filter(
            name ->
                createdTables.stream()
                    .noneMatch(
                        table -> table.equals(name) || TableLabel.parse(table).name().equals(name)))
        .findFirst()
        .ifPresent(
            name -> {
              throw new IllegalArgumentException(
                  "a key option names the table "
                      + name
                      + ", but this import creates "
                      + createdTables);
            });
  }

  /** Prints the chosen keys, and returns the CREATE TABLE statement. */
  public String planTable(
      String table,
      List<TableColumn> columns,
      List<String> primaryKey,
      @Nullable String primaryKeyName) {
    TableLabel label = TableLabel.parse(table);
    boolean isReplicated =
        replicatedTables.contains(table) || replicatedTables.contains(label.name());
    String shardKey =
        shardKeys.getOrDefault(
            shardKeys.containsKey(table) ? table : label.name(),
            primaryKey.isEmpty() ? columns.getFirst().name() : primaryKey.getFirst());
    String sortKey =
        sortKeys.getOrDefault(
            sortKeys.containsKey(table) ? table : label.name(),
            columns.stream()
                .filter(TableColumn::isDateOrTimestamp)
                .min(Comparator.comparing(column -> !column.constraints().contains("NOT NULL")))
                .map(TableColumn::name)
                .orElse(""));
    System.out.printf(
        "table %s: %s, sort key %s%n",
        table,
        isReplicated ? "replicated" : "shard key " + shardKey,
        sortKey.isEmpty() ? "none" : sortKey);
    List<String> elements =
        new ArrayList<>(
            columns.stream()
                .map(
                    column ->
                        SchemaFormatter.quoteName(column.name())
                            + " "
                            + column.type()
                            + column.constraints())
                .toList());
    if (!primaryKey.isEmpty()) {
      elements.add(
          (primaryKeyName == null
                  ? ""
                  : "CONSTRAINT " + SchemaFormatter.quoteName(primaryKeyName) + " ")
              + "PRIMARY KEY ("
              + primaryKey.stream()
                  .map(SchemaFormatter::quoteName)
                  .collect(Collectors.joining(", "))
              + ")");
    }
    return "CREATE TABLE %s (%s) WITH (%s%s)"
        .formatted(
            SchemaFormatter.formatCreatedName(label.schema(), label.name()),
            String.join(", ", elements),
            isReplicated
                ? "distribution = 'replicated'"
                : "shard_key = " + SchemaFormatter.quoteLiteral(shardKey),
            sortKey.isEmpty() ? "" : ", sort_key = " + SchemaFormatter.quoteLiteral(sortKey));
  }
}
