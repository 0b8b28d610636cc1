/**
 * Runs physical plans on the cluster. The <em>coordinator</em> chooses a replica for each shard,
 * sends every chosen node one request with the plan, and runs the root fragment. Each such try is
 * an <em>attempt</em>; a failed one is repeated on other replicas at the same snapshot until rows
 * have been returned.
 */
package dev.convoy.distributed.coordinator;
