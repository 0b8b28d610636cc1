package dev.convoy.storage.scan;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PageReader;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;

/** Reads the key or the subkey of stored runs, page after page. Not thread-safe. */
final class RunKeyReader {
  private final ColumnReader column;
  private final PageReader pages;
  private boolean hasNullCodes;
  private Vector page;

  RunKeyReader(ColumnReader column) {
    this.column = column;
    SqlType codeType = column.getCodeType();
    pages = new PageReader(codeType);
    page = new LongVector(codeType);
  }

  int getStoredOrdinal() {
    return column.getStoredOrdinal();
  }

  void open(Segment segment, KeySummary summary) {
    column.open(segment);
    pages.open(segment, summary.getKeyChunk(getStoredOrdinal()), summary.runCount());
    hasNullCodes = getStoredOrdinal() == summary.subkeyOrdinal() && column.getHeader().hasNulls();
  }

  void readPage() {
    LongVector codes = pages.readPage();
    if (hasNullCodes) {
      column.getHeader().decodeNulls(codes);
    }
    page = column.convertCodes(codes);
  }

  /** Returns the values that {@link #readPage} has read last. */
  Vector getPage() {
    return page;
  }
}
