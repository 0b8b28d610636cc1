/** PostgreSQL's text and binary forms of values, with DateStyle ISO and IntervalStyle postgres. */
package dev.convoy.types.format;
