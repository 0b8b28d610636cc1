/**
 * The deterministic state machine of one shard replica.
 *
 * <ul>
 *   <li>A <em>prepare</em> stores a transaction's inserted rows and delete marks, invisible to
 *       others.
 *   <li>An <em>outcome</em> commits a transaction at a version, or aborts it.
 *   <li>The <em>resolved version</em> is the version through which every outcome has been applied.
 *   <li>The <em>horizon</em> is the oldest version that can still be read.
 * </ul>
 *
 * <p>Whether a command is accepted depends only on the commands before it. Compaction runs in the
 * background and changes only the layout; it yields the same files on every replica.
 *
 * <p>Where a delete mark is kept, on the heap or in a mark file, is each replica's own choice, and
 * must affect no result and no segment.
 */
package dev.convoy.storage;
