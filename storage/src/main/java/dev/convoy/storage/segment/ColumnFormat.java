package dev.convoy.storage.segment;

import dev.convoy.types.SqlException;
import java.util.UUID;

/**
 * How a column's values are stored in one segment. The ordinals are part of the stored format, so a
 * new encoding is appended. It keeps its parameters in the column's symbols.
 */
public enum ColumnFormat {
  /** The code is the value. */
  LONG,
  /** The code is the value's bits. */
  DOUBLE,
  /** The code is an index into a sorted dictionary. */
  DICTIONARY,
  /** The code is the decimal number after a common prefix. */
  DIGITS,
  /** Lengths and bytes. Block ranges hold {@link TextCodes#getPrefixCode prefix codes}. */
  TEXT,
  /** Unscaled values and scales. */
  NUMERIC,
  /** Boxed values. */
  BOXED,
  /** The code is the high half of the value. The low halves follow the codes. */
  UUID,
  /** Lengths and bytes, without block ranges. */
  BINARY;

  /** Raises 0A000 for an encoding of a later release. */
  static ColumnFormat ofOrdinal(int ordinal) {
    ColumnFormat[] formats = values();
    if (ordinal < 0 || ordinal >= formats.length) {
      throw SqlException.createUnsupported("column encoding " + ordinal + " of a segment");
    }
    return formats[ordinal];
  }

  /** Returns whether blocks store a code for each row, which a filter can test. */
  public boolean storesCodes() {
    return hasCodes() || this == UUID;
  }

  /** Returns whether a row's code determines its value. */
  public boolean hasCodes() {
    return this == LONG || this == DOUBLE || this == DICTIONARY || this == DIGITS;
  }
}
