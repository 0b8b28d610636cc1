/**
 * Hash tables and hash partitioning for aggregation, joins and windows. A <em>key</em> is one row
 * of the key columns, and a <em>group id</em> is the dense number of a distinct key.
 */
package dev.convoy.execution.hash;
