/** Assembles one node, and runs its background work: repair, compaction, statistics, orphans. */
package dev.convoy.cluster.node;
