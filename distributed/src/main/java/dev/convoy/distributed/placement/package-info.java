/** Chooses the replica that reads each shard for a query. */
package dev.convoy.distributed.placement;
