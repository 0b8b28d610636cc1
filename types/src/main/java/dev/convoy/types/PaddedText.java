package dev.convoy.types;

/**
 * A value of {@link SqlType#BPCHAR}: {@code text} without trailing spaces, and the number of those.
 * SQL comparison ignores {@code spaceCount}.
 */
public record PaddedText(String text, int spaceCount) {
  /** Returns the value with its trailing spaces. */
  @Override
  public String toString() {
    return text + " ".repeat(spaceCount);
  }
}
