package dev.convoy.types;

/** A SQL type without its modifiers. UNKNOWN is an untyped literal or parameter before binding. */
public enum TypeKind {
  BOOLEAN,
  SMALLINT,
  INTEGER,
  BIGINT,
  NUMERIC,
  REAL,
  DOUBLE,
  TEXT,
  VARCHAR,
  CHAR,
  DATE,
  TIMESTAMP,
  TIMESTAMPTZ,
  INTERVAL,
  UUID,
  ARRAY,
  UNKNOWN
}
