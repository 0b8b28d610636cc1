/**
 * Aggregate functions with PostgreSQL's result types and values. An {@link
 * dev.convoy.types.aggregate.Accumulator} holds the states of one function for many groups.
 */
package dev.convoy.types.aggregate;
