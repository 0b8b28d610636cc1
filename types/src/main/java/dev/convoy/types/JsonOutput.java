package dev.convoy.types;

import java.util.HexFormat;

/** Writes JSON text as PostgreSQL does. */
public final class JsonOutput {
  private static final int CHECKPOINT_LENGTH = 1 << 16;

  private JsonOutput() {}

  public static String format(Jsonb value, boolean isIndented) {
    StringBuilder output = new StringBuilder();
    JsonbCursor cursor = new JsonbCursor(value);
    do {
      appendToken(cursor, isIndented, output);
    } while (cursor.advance());
    return output.toString();
  }

  /** Returns {@code text} as a JSON string literal. */
  public static String quoteString(String text) {
    StringBuilder output = new StringBuilder(text.length() + 2);
    appendString(text, output);
    return output.toString();
  }

  private static void appendToken(JsonbCursor cursor, boolean isIndented, StringBuilder output) {
    boolean isEnd = cursor.isContainerEnd();
    boolean isChildStart = !isEnd && cursor.getDepth() > 0;
    if (isChildStart && cursor.getChildIndex() > 0) {
      output.append(isIndented ? "," : ", ");
    }
    if (isIndented && (isEnd || isChildStart)) {
      appendIndentation(cursor.getDepth(), output);
    }
    if (cursor.isMemberStart()) {
      appendString(cursor.getKey(), output);
      output.append(": ");
    }
    Jsonb value = cursor.getValue();
    switch (value.getKind()) {
      case STRING -> appendString(value.getText(), output);
      case NULL, NUMBER, BOOLEAN -> output.append(value.getText());
      case ARRAY -> output.append(isEnd ? ']' : '[');
      case OBJECT -> output.append(isEnd ? '}' : '{');
    }
  }

  private static void appendIndentation(int depth, StringBuilder output) {
    long lineEnd = output.length() + 4L * depth;
    if (lineEnd / CHECKPOINT_LENGTH != (output.length() - 1L) / CHECKPOINT_LENGTH
        || lineEnd >= output.capacity()) {
      Cancellation.checkCancellation();
      // The buffer, its doubled successor, and the string of that.
      ValueMemory.checkAllocation(5 * lineEnd);
    }
    output.append('\n').repeat(' ', 4 * depth);
  }

  private static void appendString(String text, StringBuilder output) {
    output.append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= ' ' && character != '"' && character != '\\') {
        output.append(character);
        continue;
      }
      int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
      if (escapeIndex >= 0) {
        output.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
      } else {
        output.append("\\u").append(HexFormat.of().toHexDigits(character));
      }
    }
    output.append('"');
  }
}
