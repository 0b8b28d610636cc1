/**
 * What the clients observed, and its check against a serial replay.
 *
 * <p>The <em>state</em> at a version is the result of all transactions up to that version, one at a
 * time. A history is correct if:
 *
 * <ul>
 *   <li>Each row that a committed statement changed has, just before the statement's place in the
 *       replay, a value to which the statement applies and from which it computes the returned one.
 *   <li>Each read, and each row that a write skipped, agrees with the transaction's own changes on
 *       top of one state in its {@link dev.convoy.simulation.history.Window}.
 *   <li>A commit has a later version than every commit that was acknowledged before it was sent.
 *   <li>No state has two equal unique keys, and the last one equals the tables.
 * </ul>
 *
 * A transaction with an unknown outcome may take any version that no other has, or none.
 */
package dev.convoy.simulation.history;
