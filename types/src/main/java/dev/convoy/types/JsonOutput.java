package dev.convoy.types;

import java.util.HexFormat;

/** Writes JSON text as PostgreSQL does. */
public final class JsonOutput {
  private JsonOutput() {}

  public static String format(Jsonb value, boolean isIndented) {
    StringBuilder output = new StringBuilder();
    appendValue(value, isIndented ? 0 : -1, output);
    return output.toString();
  }

  /** Returns {@code text} as a JSON string literal. */
  public static String quoteString(String text) {
    StringBuilder output = new StringBuilder(text.length() + 2);
    appendString(text, output);
    return output.toString();
  }

  /** A negative {@code depth} writes one line. */
  private static void appendValue(Jsonb value, int depth, StringBuilder output) {
    switch (value.getKind()) {
      case STRING -> appendString(value.getText(), output);
      case NULL, NUMBER, BOOLEAN -> output.append(value.getText());
      case ARRAY, OBJECT -> {
        boolean isObject = value.getKind() == Jsonb.Kind.OBJECT;
        int childDepth = depth < 0 ? depth : depth + 1;
        output.append(isObject ? '{' : '[');
        for (int index = 0; index < value.getChildCount(); index++) {
          output.append(index == 0 ? "" : depth < 0 ? ", " : ",");
          appendIndentation(childDepth, output);
          if (isObject) {
            appendString(value.getKey(index), output);
            output.append(": ");
          }
          appendValue(value.getChild(index), childDepth, output);
        }
        appendIndentation(depth, output);
        output.append(isObject ? '}' : ']');
      }
    }
  }

  private static void appendIndentation(int depth, StringBuilder output) {
    if (depth >= 0) {
      if (output.length() + 4L * depth >= output.capacity()) {
        ValueMemory.checkAllocation(2L * output.capacity());
      }
      output.append('\n').repeat(' ', 4 * depth);
    }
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
