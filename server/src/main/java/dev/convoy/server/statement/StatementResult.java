package dev.convoy.server.statement;

import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.server.copy.CopyFormatter;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The outcome of a statement. The receiver closes a source of rows. */
public sealed interface StatementResult {
  /** Runs {@code action} and returns this result, whose rows hold memory until they are closed. */
  default StatementResult closeOnFailure(Runnable action) {
    try {
      action.run();
      return this;
    } catch (RuntimeException | Error failure) {
      if (this instanceof Rows rows) {
        rows.source().close();
      }
      throw failure;
    }
  }

  /** Runs {@code command}, and returns the result with {@code tag}. */
  static StatementResult runCommand(String tag, Runnable command) {
    command.run();
    return new Command(tag);
  }

  /** A statement without a result set. */
  record Command(String tag) implements StatementResult {}

  /**
   * A result set.
   *
   * @param objectNames the names that the columns of types such as regclass print
   * @param tagFormatter returns the command tag for a row count
   * @param copyFormatters non-null if the rows are sent as COPY data
   */
  record Rows(
      ResultColumns columns,
      BatchSource source,
      ObjectNames objectNames,
      LongFunction<String> tagFormatter,
      @Nullable Supplier<CopyFormatter> copyFormatters)
      implements StatementResult {
    public Rows(
        ResultColumns columns,
        BatchSource source,
        ObjectNames objectNames,
        LongFunction<String> tagFormatter) {
      this(columns, source, objectNames, tagFormatter, null);
    }

    public static Rows of(ResultColumns columns, List<List<String>> values, String tag) {
      BatchBuilder rows = new BatchBuilder(columns.types());
      values.forEach(rows::appendValues);
      return new Rows(columns, new BatchSlicer(rows.toBatch()), ObjectNames.NONE, _ -> tag);
    }

    public Rows withSource(BatchSource newSource) {
      return new Rows(columns, newSource, objectNames, tagFormatter, copyFormatters);
    }
  }
}
