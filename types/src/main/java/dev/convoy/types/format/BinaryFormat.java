package dev.convoy.types.format;

import dev.convoy.types.SqlType;

/** The binary form of values. */
@SuppressWarnings("DoNotCallSuggester")
public final class BinaryFormat {
  private BinaryFormat() {}

  public static Object parse(SqlType type, byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}
