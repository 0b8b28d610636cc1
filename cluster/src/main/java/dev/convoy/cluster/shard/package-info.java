/**
 * A shard replica as a Raft state machine, and the requests that it serves.
 *
 * <p>A shard learns which of its prepared transactions have committed from a {@link
 * dev.convoy.cluster.shard.Resolution}. Any node that has read the commit log may send one.
 */
package dev.convoy.cluster.shard;
