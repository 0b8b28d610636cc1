package dev.convoy.storage.segment;

import java.util.UUID;

/** How a column's values are stored in one segment. The ordinals are part of the stored format. */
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

  /** Returns whether blocks store a code for each row, which a filter can test. */
  public boolean storesCodes() {
    return hasCodes() || this == UUID;
  }

  /** Returns whether a row's code determines its value. */
  public boolean hasCodes() {
    return this == LONG || this == DOUBLE || this == DICTIONARY || this == DIGITS;
  }
}
