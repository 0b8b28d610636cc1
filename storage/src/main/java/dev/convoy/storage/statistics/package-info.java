/** Computes the statistics of a table from the sketches and samples of its shards. */
package dev.convoy.storage.statistics;
