package dev.convoy.simulation.workload;

/** The kinds of statement. {@link OperationGenerator} has their SQL. */
public enum Form {
  /** An upsert that only chooses between stored and proposed values. */
  OVERWRITE,
  /** An upsert with {@code amount = t.amount + excluded.amount}. */
  ACCUMULATE,
  CONDITIONAL_UPSERT,
  INSERT_IF_ABSENT,
  INSERT,
  COPY,
  /** An update of one of the frequent rows. */
  INCREMENT,
  UPDATE_BY_KEY,
  UPDATE_RANGE,
  /** An update of a range to the value of an uncorrelated subquery. */
  UPDATE_FROM_SUBQUERY,
  UPDATE_BY_CATEGORY,
  MERGE,

  /** A MERGE that deletes the rows that it finds, and inserts the others. */
  MERGE_TOGGLE,
  DELETE,
  /** An update whose last row divides by zero. */
  FAILING_UPDATE,
  /** An upsert whose last row fails, but only because of its stored values. */
  FAILING_UPSERT,
  READ_BY_KEY,
  READ_BY_CATEGORY
}
