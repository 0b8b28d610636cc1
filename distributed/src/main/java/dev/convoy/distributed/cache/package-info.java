/**
 * The caches of partial aggregates and of subplan results. An entry is keyed by what was computed
 * and by exactly which rows it was computed from, so it is right for every snapshot and is never
 * invalidated.
 *
 * <p>A <em>fingerprint</em> identifies a computation, and a <em>digest</em> a bag of rows. A
 * <em>subplan</em> is a subtree of a physical plan. Its <em>result</em> has a <em>partition</em> on
 * each worker that ran its root.
 */
package dev.convoy.distributed.cache;
