package dev.convoy.server.statement;

import dev.convoy.cluster.access.Privilege;
import dev.convoy.parser.syntax.MergeClause;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists the columns of {@code table} on which a write needs {@code privilege}, apart from those
 * that its expressions read.
 */
record WrittenColumns(TableDescriptor table, Privilege privilege) {
  List<Integer> listOrdinals(Statement statement) {
    Stream<Integer> ordinals =
        switch (statement) {
          case Statement.Insert insert ->
              Stream.concat(
                  insert.source() == null ? Stream.empty() : streamInserted(insert.columnNames()),
                  Stream.ofNullable(insert.onConflict()).flatMap(this::streamConflicting));
          case Statement.Update update -> streamAssigned(update.assignments());
          case Statement.Merge merge ->
              merge.clauses().stream()
                  .flatMap(
                      clause ->
                          switch (clause.action()) {
                            case MergeClause.Insert insert -> streamInserted(insert.columnNames());
                            case MergeClause.Update update -> streamAssigned(update.assignments());
                            default -> Stream.empty();
                          });
          default -> Stream.empty();
        };
    return ordinals.toList();
  }

  private Stream<Integer> streamConflicting(Statement.OnConflict clause) {
    return privilege == Privilege.SELECT
            && (clause.constraintName() != null || !clause.columnNames().isEmpty())
        ? table.primaryKey().stream()
        : streamAssigned(clause.assignments());
  }

  private Stream<Integer> streamInserted(List<String> columnNames) {
    if (privilege != Privilege.INSERT) {
      return Stream.empty();
    }
    return columnNames.isEmpty()
        ? IntStream.range(0, table.columns().size()).boxed()
        : streamOrdinals(columnNames);
  }

  private Stream<Integer> streamAssigned(List<Statement.SetClause> clauses) {
    return privilege == Privilege.UPDATE
        ? clauses.stream().flatMap(clause -> streamOrdinals(clause.columnNames()))
        : Stream.empty();
  }

  private Stream<Integer> streamOrdinals(List<String> columnNames) {
    return columnNames.stream()
        .map(table.columns().stream().map(ColumnDescriptor::name).toList()::indexOf);
  }
}
