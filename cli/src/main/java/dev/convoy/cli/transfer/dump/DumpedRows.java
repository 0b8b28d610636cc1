package dev.convoy.cli.transfer.dump;

import com.google.common.collect.Sets;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ParallelLoader;
import dev.convoy.cli.transfer.client.ProgressBar;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.ValueOptions;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a dump that go into one table, including those of its partitions. They are loaded in
 * one transaction.
 *
 * @param existingColumns the columns of the table if the dump does not create it, else none
 * @param storedColumns the columns of the table in the cluster, with the base types of their
 *     domains
 */
record DumpedRows(
    Path path,
    String table,
    List<Section> sections,
    Map<String, DumpedTable> definitions,
    List<TableColumn> existingColumns,
    List<TableColumn> storedColumns,
    ValueOptions valueOptions)
    implements ParallelLoader.Task {
  private static final String CONFLICT_CLAUSE = " ON CONFLICT DO NOTHING";
  private static final Set<String> SIZE_LIMIT_STATES =
      Set.of(SqlState.OUT_OF_MEMORY.getCode(), SqlState.PROGRAM_LIMIT_EXCEEDED.getCode());

  /** The failures of a staged load that a direct one may avoid. */
  private static final Set<String> STAGING_LIMIT_STATES =
      Sets.union(
          SIZE_LIMIT_STATES,
          Set.of(
              SqlState.INSUFFICIENT_PRIVILEGE.getCode(),
              SqlState.FEATURE_NOT_SUPPORTED.getCode(),
              SqlState.UNIQUE_VIOLATION.getCode()));

  /** Captures the column list, which may be empty, and the rows. */
  private static final Pattern INSERT_PARTS =
      DumpSyntax.compilePattern(
          "((?:\\((?:[^\")]++|\"[^\"]*+\")*+\\))?)\\s*(?:OVERRIDING SYSTEM VALUE )?VALUES\\s*(.*)");

  /**
   * A range of the file with the rows of the table or partition {@code dumpedTable}.
   *
   * @param copyClause what follows the table's name in its COPY, or null for INSERT statements
   */
  record Section(String dumpedTable, @Nullable String copyClause, long offset, long length) {}

  ParallelLoader.Load createLoad() {
    return new ParallelLoader.Load(
        table, table, sections.stream().mapToLong(Section::length).sum(), this);
  }

  /**
   * If the statements do not fit in one transaction, repeats the load through a staging table. If
   * that fails too, and the node lacked memory, repeats the transaction with shorter statements.
   */
  @Override
  public long writeRows(Client client, ProgressBar progress) throws SQLException, IOException {
    long maxStatementLength = InsertPipeline.MAX_STATEMENT_LENGTH;
    SQLException sizeFailure = null;
    while (true) {
      client.execute("BEGIN");
      InsertPipeline pipeline = InsertPipeline.createInTransaction(client, maxStatementLength);
      try (pipeline) {
        return writeSections(client, null, pipeline, progress);
      } catch (SQLException failure) {
        if (!SIZE_LIMIT_STATES.contains(String.valueOf(failure.getSQLState()))
            || sections.stream().anyMatch(section -> section.copyClause() != null)) {
          throw failure;
        }
        client.execute("ROLLBACK");
        if (sizeFailure == null) {
          StagingTable staging = new StagingTable(table, new SuppliedColumns(existingColumns));
          try {
            return writeStagedRows(client, staging, progress);
          } catch (SQLException stagingFailure) {
            if (!STAGING_LIMIT_STATES.contains(String.valueOf(stagingFailure.getSQLState()))) {
              throw stagingFailure;
            }
            staging.dropTable(client);
            // After 53200, MemoryRetry repeats the load without concurrent jobs.
            sizeFailure =
                new SQLException(
                    failure.getMessage()
                        + "; through a temporary table: "
                        + stagingFailure.getMessage(),
                    SqlState.OUT_OF_MEMORY.getCode().equals(failure.getSQLState())
                        ? failure.getSQLState()
                        : stagingFailure.getSQLState(),
                    stagingFailure);
          }
        }
        OptionalLong reducedLength = pipeline.computeReducedStatementLength();
        if (reducedLength.isEmpty()
            || !SqlState.OUT_OF_MEMORY.getCode().equals(failure.getSQLState())) {
          throw sizeFailure;
        }
        maxStatementLength = reducedLength.getAsLong();
      }
    }
  }

  private long writeStagedRows(Client client, StagingTable staging, ProgressBar progress)
      throws SQLException, IOException {
    staging.createTable(client);
    try (InsertPipeline pipeline = InsertPipeline.createWithAutocommit(client)) {
      var _ = writeSections(client, staging, pipeline, progress);
      return staging.copyToTarget(
          client, !existingColumns.isEmpty() && !pipeline.hasRowWithoutConflictClause());
    }
  }

  /** Writes to {@code staging} or, if that is null, to the table itself. */
  private long writeSections(
      Client client, @Nullable StagingTable staging, InsertPipeline pipeline, ProgressBar progress)
      throws SQLException, IOException {
    long rowCount = 0;
    for (Section section : sections) {
      String copyClause = section.copyClause();
      List<TableColumn> checkedColumns = listCheckedColumns(definitions.get(section.dumpedTable()));
      if (copyClause != null && !checkedColumns.isEmpty()) {
        try (InputStream input = openSection(section)) {
          new DumpValueChecker(checkedColumns, copyClause, valueOptions).checkCopyRows(input);
        }
      }
      try (InputStream input = progress.trackInput(openSection(section))) {
        rowCount +=
            copyClause == null
                ? runInserts(
                    pipeline,
                    staging,
                    definitions.get(section.dumpedTable()),
                    new DumpScanner(input))
                : client.copyIn(
                    "COPY " + TableLabel.qualifyName(table) + " " + copyClause, input::transferTo);
      }
    }
    return rowCount;
  }

  /**
   * Returns no column if no value needs a check. In a table that the dump creates, only a name can
   * exceed its type, because it may have had fewer bytes in the source's encoding.
   */
  private List<TableColumn> listCheckedColumns(@Nullable DumpedTable definition) {
    if (!existingColumns.isEmpty() || definition == null) {
      return existingColumns;
    }
    Map<String, String> nameTypes =
        storedColumns.stream()
            .filter(column -> column.type().matches("name(\\[])?"))
            .collect(Collectors.toMap(TableColumn::name, TableColumn::type));
    List<TableColumn> columns =
        definition.listStoredColumns().stream()
            .map(
                column ->
                    new TableColumn(column.name(), nameTypes.getOrDefault(column.name(), "text")))
            .toList();
    return columns.stream().allMatch(column -> column.type().equals("text")) ? List.of() : columns;
  }

  private InputStream openSection(Section section) throws IOException {
    return BoundedInputStream.builder()
        .setInputStream(Channels.newInputStream(FileChannel.open(path).position(section.offset())))
        .setMaxCount(section.length())
        .get();
  }

  /** Runs the statements of {@code pg_dump --inserts}, merging neighbours with the same columns. */
  private long runInserts(
      InsertPipeline pipeline,
      @Nullable StagingTable staging,
      @Nullable DumpedTable definition,
      DumpScanner scanner)
      throws IOException, SQLException {
    try {
      addInserts(pipeline, staging, definition, scanner);
      return pipeline.finishInserts();
    } catch (BatchUpdateException failure) {
      // The driver's message quotes the whole statement.
      throw Objects.requireNonNullElse(failure.getNextException(), failure);
    }
  }

  private void addInserts(
      InsertPipeline pipeline,
      @Nullable StagingTable staging,
      @Nullable DumpedTable definition,
      DumpScanner scanner)
      throws IOException, SQLException {
    String quotedTarget = staging == null ? TableLabel.qualifyName(table) : staging.getQuotedName();
    List<TableColumn> checkedColumns = listCheckedColumns(definition);
    Map<String, DumpValueChecker> checkers = new HashMap<>();
    for (var statement = scanner.readStatement();
        statement != null;
        statement = scanner.readStatement()) {
      Matcher matcher = DumpSyntax.INSERT.matcher(statement.sql());
      Matcher parts = INSERT_PARTS.matcher(matcher.matches() ? matcher.group(3) : "");
      if (!parts.matches()) {
        throw new IOException(
            "not an INSERT in the form that pg_dump writes: "
                + statement.sql().lines().findFirst().orElse(""));
      }
      String columnList = parts.group(1);
      String rows = parts.group(2);

      if (definition != null) {
        // The target may be a partitioned table whose columns are in another order.
        columnList =
            columnList.isBlank() || definition.hasGeneratedColumns()
                ? definition.formatColumnList()
                : columnList;
        rows = definition.convertRows(rows);
      }
      if (!checkedColumns.isEmpty()) {
        checkers
            .computeIfAbsent(
                columnList, names -> new DumpValueChecker(checkedColumns, names, valueOptions))
            .checkInsertRows(rows);
      }
      String prefix =
          "INSERT INTO " + quotedTarget + " " + columnList + " OVERRIDING SYSTEM VALUE VALUES ";
      String suffix = rows.endsWith(CONFLICT_CLAUSE) ? CONFLICT_CLAUSE : "";
      if (staging != null) {
        staging.suppliedColumns().checkInsert(prefix + rows);
      }
      pipeline.addRows(prefix, rows.substring(0, rows.length() - suffix.length()), suffix);
    }
  }
}
