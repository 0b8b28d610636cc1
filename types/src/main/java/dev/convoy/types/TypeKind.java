package dev.convoy.types;

import java.util.UUID;

/** A SQL type without its modifiers. UNKNOWN is an untyped literal or parameter before binding. */
public enum TypeKind { BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE, TEXT, VARCHAR, CHAR, DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL, UUID, ARRAY, UNKNOWN }
