package dev.convoy.simulation.history;

import org.jspecify.annotations.Nullable;

/**
 * The columns of a row, without its primary key.
 *
 * @param tag identifies the statement that wrote the row last
 * @param code the unique key, in tables that have one
 */
public record Row(int category, long amount, long tag, @Nullable Long code, int paddingLength) {
  public Row withAmount(long newAmount, long newTag) {
    return new Row(category, newAmount, newTag, code, paddingLength);
  }

  public Row withCategory(int newCategory) {
    return new Row(newCategory, amount, tag, code, paddingLength);
  }

  @Override
  public String toString() {
    return "(category %d, amount %d, tag %d, code %s, padding %d)"
        .formatted(category, amount, tag, code, paddingLength);
  }
}
