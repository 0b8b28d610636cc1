package dev.convoy.types;

/** The vector class that holds the values of a SQL type. */
public enum PhysicalType {
  LONG,
  DOUBLE,
  TEXT,
  NUMERIC,
  INTERVAL,
  OBJECT,
  BINARY
}
