/**
 * Where the rows of an index are stored, and how they are derived from those of its table. An index
 * row has the id of its table row, and is written in the same transaction.
 */
package dev.convoy.cluster.index;
