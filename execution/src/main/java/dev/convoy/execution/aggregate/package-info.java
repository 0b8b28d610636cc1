/**
 * Hash aggregation. A <em>partial</em> aggregation reduces the rows before an exchange and may
 * return a group more than once; a <em>complete</em> one returns each group once, and spills.
 */
package dev.convoy.execution.aggregate;
