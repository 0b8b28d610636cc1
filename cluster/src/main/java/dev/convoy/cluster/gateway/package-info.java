/**
 * What a node does for its own clients: it reads snapshots, prepares writes on shards, and commits
 * them in the metadata log. Each of the three batches the requests of all local sessions.
 */
package dev.convoy.cluster.gateway;
