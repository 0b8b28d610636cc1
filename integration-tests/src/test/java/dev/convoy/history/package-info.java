/**
 * Records what concurrent SQL clients send and receive while faults are injected, and checks the
 * record against each {@code Promise}. It uses only the public interface, except that the proxy
 * reads the sender's id from a connection's first frame.
 *
 * <p>Every write has an id and leaves a fixed number of <em>traces</em> on several shards: rows
 * that it inserts, deletes or updates. Every read counts, in one statement, the traces of a range
 * of ids. So each read shows exactly which writes it saw.
 */
package dev.convoy.history;
