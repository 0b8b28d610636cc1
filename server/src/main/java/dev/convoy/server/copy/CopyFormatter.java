package dev.convoy.server.copy;

import dev.convoy.parser.syntax.Option;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.function.Consumer;

/**
 * Formats the rows of COPY TO. Of the formatters of one statement, the one for the first row starts
 * and finishes the output.
 */
public sealed interface CopyFormatter permits TextCopyFormatter, BinaryCopyFormatter {
  /** Sends a CopyData message with the bytes that {@code contentWriter} writes. */
  interface MessageSink {
    void writeCopyData(Consumer<ByteWriter> contentWriter);
  }

  static CopyFormatter create(
      List<Option> copyOptions,
      List<String> columnNames,
      List<SqlType> types,
      ObjectNames objectNames,
      EvaluationContext context) {
    CopyOptions options = CopyOptions.parse(copyOptions, columnNames);
    return options.format() == CopyOptions.Format.BINARY
        ? new BinaryCopyFormatter(types)
        : new TextCopyFormatter(options, columnNames, types, objectNames, context);
  }

  default boolean isBinary() {
    return this instanceof BinaryCopyFormatter;
  }

  void startOutput(MessageSink sink);

  void writeRow(FlatVector[] vectors, int row, ByteWriter output);

  default void finishOutput(MessageSink sink) {}
}
