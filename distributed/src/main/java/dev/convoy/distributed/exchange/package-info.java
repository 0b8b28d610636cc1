/**
 * Exchanges between the workers of one query.
 *
 * <p>A <em>stream</em> carries the rows of one exchange from one worker to one node, as numbered
 * frames of which the last is marked. Nothing is acknowledged. A node that buffers more than a
 * window of a stream pauses it with a one-way message. That cannot deadlock, because all workers of
 * a fragment read its exchanges in the same order and close those they skip.
 */
package dev.convoy.distributed.exchange;
