/**
 * Plan nodes. A <em>logical</em> plan defines a result. A <em>physical</em> plan is what each
 * worker runs; it has no Apply, Join or Choice node.
 *
 * <p>A <em>worker</em> is a single-threaded participant of one query. It owns some shards, and each
 * shard has one worker. A <em>fragment</em> is the part of a physical plan between Exchange nodes.
 * The root fragment runs on the coordinator.
 */
package dev.convoy.plan.node;
