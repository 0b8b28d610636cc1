/**
 * The cache of partial aggregates. An entry is keyed by what was computed and by exactly which rows
 * of which immutable segments it was computed from, so it is right for every snapshot and is never
 * invalidated.
 */
package dev.convoy.execution.cache;
