/**
 * The stored column format.
 *
 * <ul>
 *   <li>A <em>segment</em> is an immutable file with all columns of some rows of one table,
 *       followed by two hidden columns: the row id and the commit version.
 *   <li>A <em>block</em> is a run of at most one batch of rows: the unit of pruning and decoding.
 *   <li>A <em>chunk</em> is a byte range followed by its CRC-32C. Every read copies a chunk and
 *       verifies it.
 *   <li>A <em>code</em> is the long that stands for a value; see {@link
 *       dev.convoy.storage.segment.ColumnFormat}.
 * </ul>
 */
package dev.convoy.storage.segment;
