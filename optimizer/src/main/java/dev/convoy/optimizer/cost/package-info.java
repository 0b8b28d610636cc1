/**
 * Cardinality estimation and the cost model. Estimates choose among equivalent plans; no answer
 * depends on them.
 *
 * <p><em>Work</em> is CPU time in nanoseconds, summed over rows. <em>Cost</em> is the work of the
 * busiest worker plus a charge for the work of all workers, which concurrent queries cannot use.
 */
package dev.convoy.optimizer.cost;
