package dev.convoy.types.aggregate;

/**
 * One sort key of an aggregate's input: the vector at {@code columnIndex} of the argument batch.
 */
public record AggregateOrder(int columnIndex, boolean isDescending, boolean isNullsFirst) {}
