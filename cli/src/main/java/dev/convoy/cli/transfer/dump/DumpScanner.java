package dev.convoy.cli.transfer.dump;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.io.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits a plain pg_dump file into statements, and finds the data of its COPY statements without
 * keeping it.
 */
final class DumpScanner implements Closeable {
  /**
   * A statement or a psql command. Its data are {@code dataLength} bytes from {@code dataOffset}
   * on: the rows for COPY, and else its own text.
   */
  record DumpStatement(String sql, long dataOffset, long dataLength) {}

  private static final String HEADER_COMMENT = "-- PostgreSQL database dump";
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[A-Za-z_]\\w*)?\\$");

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteWriter line = new ByteWriter();
  private int position;
  private int limit;
  private long offset;
  // The bitwise OR of the bytes that were read.
  private int combinedBytes;
  // The text that ends the open quote, or null outside quotes.
  private @Nullable String closingQuote;

  private final boolean isWholeFile;
  private boolean lacksTrailer;

  DumpScanner(Path path) throws IOException {
    input = Files.newInputStream(path);
    isWholeFile = true;
  }

  /** {@code input} is a section of a dump. */
  DumpScanner(InputStream input) {
    this.input = input;
    isWholeFile = false;
  }

  /** Returns the next statement, without comments. pg_dump ends each at the end of a line. */
  @Nullable DumpStatement readStatement() throws IOException {
    StringBuilder sql = new StringBuilder();
    long startOffset = offset;
    boolean isInFunctionBody = false;
    while (readLine()) {
      String text =
          UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(line.getBuffer(), 0, line.getSize()))
              .toString();
      if (sql.isEmpty() && text.startsWith("\\")) {
        return new DumpStatement(text.strip(), startOffset, offset - startOffset);
      }
      if (sql.isEmpty() && (text.isBlank() || text.startsWith("--"))) {
        if (text.startsWith(HEADER_COMMENT)) {
          lacksTrailer = text.strip().equals(HEADER_COMMENT);
        }
        continue;
      }
      sql.append(text);
      if (closingQuote == null) {
        isInFunctionBody =
            text.strip().equals("BEGIN ATOMIC") || (isInFunctionBody && !text.startsWith("END;"));
      }
      trackQuotes(text);
      if (closingQuote == null && text.stripTrailing().endsWith(";") && !isInFunctionBody) {
        String statement = sql.substring(0, sql.lastIndexOf(";"));
        // A conversion of the file's line endings has changed those in its literals too.
        if (text.endsWith("\r\n")) {
          statement = statement.replace("\r\n", "\n");
        }
        long endOffset = offset;
        return statement.startsWith("COPY ")
            ? new DumpStatement(statement, endOffset, skipData(statement) - endOffset)
            : new DumpStatement(statement, startOffset, endOffset - startOffset);
      }
    }
    if (!sql.isEmpty()) {
      throw new IllegalArgumentException(
          "the file ends within the statement " + sql.toString().lines().findFirst().orElse(""));
    }
    if (isWholeFile && lacksTrailer) {
      throw new IllegalArgumentException(
          "the file is truncated: it lacks the last comment, \"" + HEADER_COMMENT + " complete\"");
    }
    return null;
  }

  /** Returns whether all lines so far were ASCII. */
  boolean isAscii() {
    return combinedBytes >= 0;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void trackQuotes(String text) {
    Matcher dollarQuote = DOLLAR_QUOTE.matcher(text);
    int index = 0;
    while (index < text.length()) {
      if (closingQuote != null) {
        int end = text.indexOf(closingQuote, index);
        if (end < 0) {
          return;
        }
        index = end + closingQuote.length();
        closingQuote = null;
      } else if (text.charAt(index) == '$'
          && dollarQuote.region(index, text.length()).lookingAt()) {
        closingQuote = dollarQuote.group();
        index = dollarQuote.end();
      } else {
        char character = text.charAt(index++);
        closingQuote = character == '\'' || character == '"' ? String.valueOf(character) : null;
      }
    }
  }

  /** Returns the offset of the end-of-copy marker. */
  private long skipData(String statement) throws IOException {
    for (long start = offset; readLine(); start = offset) {
      if (line.getSize() <= 4
          && new String(line.getBuffer(), 0, line.getSize(), UTF_8).matches("\\\\\\.\r?\n?")) {
        return start;
      }
    }
    throw new IllegalArgumentException("the file ends within the data of " + statement);
  }

  private boolean readLine() throws IOException {
    line.clear();
    boolean isComplete = false;
    while (!isComplete) {
      if (position == limit) {
        position = 0;
        limit = input.readNBytes(buffer, 0, buffer.length);
        if (limit == 0) {
          break;
        }
      }
      int start = position;
      while (position < limit && !isComplete) {
        combinedBytes |= buffer[position];
        isComplete = buffer[position++] == '\n';
      }
      line.writeBytes(buffer, start, position - start);
    }
    offset += line.getSize();
    return line.getSize() > 0;
  }
}
