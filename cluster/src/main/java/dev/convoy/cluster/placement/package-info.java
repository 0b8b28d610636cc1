/**
 * Which nodes hold which Raft groups, and the policy that repairs and balances that assignment.
 * Pure: no I/O and no threads.
 */
package dev.convoy.cluster.placement;
