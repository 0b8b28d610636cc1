/**
 * The clients of the simulation. They use only SQL, through the JDBC driver.
 *
 * <p>The rows with a <em>stable</em> id are never deleted, so the rows that a statement changes
 * among them follow from its text. For the other ids, the client learns them from the result.
 */
package dev.convoy.simulation.workload;
