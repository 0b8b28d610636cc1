/**
 * SQL types and errors.
 *
 * <p>A <em>boxed value</em> is the row-at-a-time form of a SQL value: null for NULL; Boolean; Long
 * for the integer types, date (days since 1970-01-01) and both timestamp types (microseconds since
 * 1970-01-01); Double for real and double precision; BigDecimal for every numeric; String for the
 * text types; {@link dev.convoy.types.Interval}; UUID; and a List of boxed values for an array.
 */
package dev.convoy.types;
