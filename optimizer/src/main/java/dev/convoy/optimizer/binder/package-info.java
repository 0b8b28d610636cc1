/**
 * Resolves names and types, and translates a syntax tree into a logical plan.
 *
 * <p>A <em>block</em> is one query level: a SELECT, or the clauses of one write statement. Every
 * subquery becomes an Apply directly below the operator that reads it. Its <em>guard</em> holds for
 * the rows that reach it through CASE and COALESCE.
 */
package dev.convoy.optimizer.binder;
