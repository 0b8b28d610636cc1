/**
 * The work of the metadata leader's node after an accepted loss of data.
 *
 * <ul>
 *   <li><em>Preserved rows</em> are those that a shard could not attribute to a table of the
 *       catalog when it applied the loss.
 *   <li>A <em>damaged table</em> has a schema change that a shard or the catalog lacks. No
 *       statement reads or writes it.
 *   <li>A <em>recovered table</em> is an ordinary table with a copy of either kind of rows.
 * </ul>
 *
 * <p>Each step commits its result with its progress, so any leader can continue. A shard deletes
 * its preserved rows only after all of them are in recovered tables.
 */
package dev.convoy.cluster.loss;
