/**
 * A node's budgets for CPU, memory and spill space.
 *
 * <p>A <em>task</em> is one thread of one query. It computes only while it holds one of the node's
 * CPU permits, offers the permit at every checkpoint, and gives it up while it waits.
 */
package dev.convoy.runtime;
