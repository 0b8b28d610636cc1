package dev.convoy.cli.transfer.table;

import static java.util.Objects.requireNonNull;

import dev.convoy.bench.client.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * Chooses the columns of a new table: their names from the first of its files, and their types from
 * all of them.
 *
 * @param textColumnNames the columns that are text whatever their values are
 */
public record NewTablePlanner(
    int jobCount, List<String> textColumnNames, boolean ignoresExtraColumns) {
  private interface FileAction {
    void processFile(TableFile file) throws IOException;
  }

  /** Returns the columns, and adds to {@code columnsByFile} those that each file fills. */
  public List<TableColumn> planColumns(
      List<TableFile> files, Map<TableFile, List<TableColumn>> columnsByFile)
      throws ExecutionException, InterruptedException {
    List<TableColumn> untypedColumns = new ArrayList<>();
    processFiles(
        files.subList(0, 1),
        file ->
            file.readColumnNames()
                .forEach(name -> untypedColumns.add(new TableColumn(name, "text"))));
    Map<TableFile, List<TableColumn>> matches = new ConcurrentHashMap<>();
    Map<TableFile, List<TypeInference>> inferences = new ConcurrentHashMap<>();
    processFiles(
        files,
        file -> {
          List<TableColumn> matched = file.matchColumns(untypedColumns, ignoresExtraColumns);
          matches.put(file, matched);
          inferences.put(file, file.inferTypes(matched));
        });
    Map<TableColumn, TypeInference> combined = new HashMap<>();
    for (TableFile file : files) {
      List<TableColumn> matched = requireNonNull(matches.get(file));
      for (int index = 0; index < matched.size(); index++) {
        combined
            .computeIfAbsent(matched.get(index), _ -> new TypeInference())
            .addInference(requireNonNull(inferences.get(file)).get(index));
      }
    }
    Map<TableColumn, TableColumn> typedColumns = new LinkedHashMap<>();
    for (TableColumn column : untypedColumns) {
      typedColumns.put(
          column,
          isDeclaredText(column)
              ? column
              : requireNonNull(combined.get(column)).createColumn(column.name()));
    }
    matches.forEach(
        (file, matched) ->
            columnsByFile.put(
                file,
                matched.stream()
                    .map(column -> typedColumns.getOrDefault(column, column))
                    .toList()));
    processFiles(files, file -> file.checkInferredColumns(requireNonNull(columnsByFile.get(file))));
    if (combined.values().stream().noneMatch(TypeInference::hasEvidence)
        && !untypedColumns.stream().allMatch(this::isDeclaredText)) {
      throw new IllegalArgumentException(
          files.getFirst().path()
              + " has no rows, so the types of its columns are unknown; create the table first, or add a file with rows");
    }
    return List.copyOf(typedColumns.values());
  }

  private boolean isDeclaredText(TableColumn column) {
    return textColumnNames.stream().map(TableColumn::createName).anyMatch(column.name()::equals);
  }

  private void processFiles(List<TableFile> files, FileAction action)
      throws ExecutionException, InterruptedException {
    List<Callable<?>> tasks = new ArrayList<>();
    for (TableFile file : files) {
      tasks.add(
          () -> {
            try {
              action.processFile(file);
              return file;
            } catch (IOException | IllegalArgumentException failure) {
              throw file.createFailure(failure);
            }
          });
    }
    ParallelTasks.runAll(jobCount, tasks);
  }
}
