/** Exact decimal arithmetic with PostgreSQL's result scales and rounding. */
package dev.convoy.types.numeric;
