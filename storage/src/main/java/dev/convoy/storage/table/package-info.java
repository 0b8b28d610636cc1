/**
 * The rows of one table on one replica: segments with delete marks, and recent rows. A
 * <em>stamp</em> holds the outcome of the prepare that inserted or deleted a row.
 */
package dev.convoy.storage.table;
