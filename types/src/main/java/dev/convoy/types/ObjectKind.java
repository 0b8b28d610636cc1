package dev.convoy.types;

import java.util.Locale;

/** The kinds of named object that DDL statements refer to. */
public enum ObjectKind {
  TABLE,
  VIEW,
  MATERIALIZED_VIEW,
  INDEX,
  SEQUENCE,
  TYPE,
  DOMAIN,
  FUNCTION,
  SCHEMA;

  /** Takes the position of the schema in the qualified name of a schema. No identifier is empty. */
  public static final String NO_SCHEMA = "";

  /** Returns the key words in upper case, as in a command tag. */
  public String getKeywords() {
    return name().replace('_', ' ');
  }

  @Override
  public String toString() {
    return getKeywords().toLowerCase(Locale.ROOT);
  }

  public boolean isTypeOrFunction() {
    return this == TYPE || this == DOMAIN || this == FUNCTION;
  }
}
