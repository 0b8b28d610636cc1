/**
 * Exchanges between the workers of one query.
 *
 * <p>A <em>stream</em> carries the rows of one exchange from one worker to one node, as numbered
 * frames of which the last is marked. Nothing is acknowledged. A node that buffers more than a
 * window of a stream pauses it with a one-way message. That cannot deadlock, because all workers of
 * a fragment read its exchanges in the same order and close those they skip.
 *
 * <p>In a wide exchange, a stream of one short frame travels in a <em>bundle</em> to the
 * <em>forwarder</em> of its cell of the grid, and from there to its receiver. A forwarder waits
 * only for senders whose streams its receivers wait for too. A bundle is never paused, since its
 * size is bounded.
 */
package dev.convoy.distributed.exchange;
