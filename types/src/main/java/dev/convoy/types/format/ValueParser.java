package dev.convoy.types.format;

import dev.convoy.types.vector.FlatVector;

/** Decodes the values of one type. */
public interface ValueParser {
  /**
   * Appends the non-NULL value in {@code bytes[offset, offset + length)} to {@code target}.
   * Enforces the type's modifiers and valid UTF-8.
   */
  void parseValue(byte[] bytes, int offset, int length, FlatVector target);
}
