/** The text of EXPLAIN. */
package dev.convoy.optimizer.explain;
