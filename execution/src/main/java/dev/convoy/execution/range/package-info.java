/** Joins and aggregates over ranges of sorted rows. */
package dev.convoy.execution.range;
