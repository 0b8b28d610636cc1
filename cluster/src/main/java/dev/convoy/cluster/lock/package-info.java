/**
 * The rules of locks, without I/O. {@code KeyLockTable} and {@code RowKeys} serve the row locks of
 * the package {@code shard}; the other classes serve table locks.
 *
 * <p>A <em>local</em> request, such as a writer's, is known only to its node. A <em>logged</em>
 * request is in the relation's <em>queue</em> in the metadata group, of which each node has a copy.
 * It is granted once no conflicting request precedes it, and each epoch that was live when it was
 * logged has <em>confirmed</em> it or has ended. Three invariants exclude conflicting holders that
 * can both commit:
 *
 * <ol>
 *   <li>A node confirms a request only if it has no conflicting local holder, and grants no
 *       conflicting local request while the confirmed one is in the queue.
 *   <li>A node grants a local request only after it has read the queues in the request's epoch.
 *   <li>A request is released only when its transaction can no longer commit what it did under the
 *       lock: it has ended or rolled that back, or its epoch has ended.
 * </ol>
 */
package dev.convoy.cluster.lock;
