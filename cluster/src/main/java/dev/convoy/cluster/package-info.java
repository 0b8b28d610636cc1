/**
 * The replicated database as the SQL layer sees it: snapshots, transactions and administration.
 *
 * <p>A <em>gateway</em> is the node that runs a client's statement. A <em>version</em> is a
 * position in the commit log. A write is visible to a snapshot if and only if its commit version is
 * at most the snapshot's version.
 */
package dev.convoy.cluster;
