/**
 * Raft groups: SOFAJRaft over the cluster transport, with our own log files and recovery gate.
 *
 * <p>A <em>group</em> is one replicated log, named by an int. A <em>replica</em> is one node's
 * copy. Every start of a replica passes the {@link dev.convoy.cluster.raft.RecoveryGate} first,
 * because a restored disk looks the same as a clean restart.
 */
package dev.convoy.cluster.raft;
