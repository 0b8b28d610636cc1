/**
 * What every node remembers about the cluster, apart from any Raft log, and tells its peers.
 * Nothing here has a thread, clock, file or socket of its own. With {@link
 * dev.convoy.cluster.raft.RecoveryProtocol}, it maintains these invariants:
 *
 * <ol>
 *   <li><b>One history.</b> A cluster is founded only by nodes that know of none. Nodes with
 *       different cluster ids refuse each other.
 *   <li><b>Knowledge only grows.</b> Every poll merges the topology, the retired ids and the
 *       metadata group's progress in both directions. A retired id never takes part again.
 *   <li><b>No group starts below its floor.</b> The commit log has the floor of each shard, and the
 *       nodes have that of the metadata group.
 *   <li><b>Evidence of another history stops service.</b> Each metadata request carries the last
 *       {@link dev.convoy.cluster.membership.HistoryMark} that its node saw.
 *   <li><b>Two histories never mix.</b> Nodes whose {@link
 *       dev.convoy.cluster.membership.HistoryBranch}es conflict answer no poll of each other, no
 *       leader's reply replaces such a branch, and no loss is accepted while both run.
 *   <li><b>No number is reused.</b> A group that may have lost entries enters a new era of terms.
 *       In the metadata group, that also skips versions and ids.
 *   <li><b>Only an operator accepts a known loss</b>, and only once every member has answered or is
 *       abandoned.
 * </ol>
 */
package dev.convoy.cluster.membership;
