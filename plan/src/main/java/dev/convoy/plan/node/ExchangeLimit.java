package dev.convoy.plan.node;

/**
 * The rows of an exchange, summed over its senders, past which the estimates behind the plan count
 * as wrong.
 *
 * @param keyRowCount the limit for the rows of one hash key
 */
public record ExchangeLimit(int exchangeId, long rowCount, long keyRowCount) {}
