package dev.convoy.bench.freight;

/**
 * What decides how often the transactions of the live load conflict.
 *
 * @param rowCount the changes of one transaction
 * @param frequentKeyShare the share of the updates that go to the frequent keys
 */
record ChangeShape(int rowCount, double frequentKeyShare) {
  static final double DEFAULT_FREQUENT_KEY_SHARE = 0.01;
}
