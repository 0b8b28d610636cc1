/**
 * Scans: pruning, prefetching, filters and summaries. A <em>run</em> is a sequence of rows with
 * equal keys.
 */
package dev.convoy.storage.scan;
