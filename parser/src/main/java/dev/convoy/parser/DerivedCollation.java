package dev.convoy.parser;

import com.google.common.collect.Comparators;
import java.util.stream.Stream;

/**
 * The collation that PostgreSQL derives for an expression in a database whose default is C.utf8.
 * Among the operands of one operation, a later constant overrides an earlier one.
 */
enum DerivedCollation {
  /** The type is not collatable. */
  NONE,
  /** As {@link #DEFAULT}, for text that has C in the cluster, such as a literal. */
  COMPUTED,
  /** C.utf8 without a COLLATE clause in the expression. */
  DEFAULT,
  /** That of the arguments of a function with a quoted body. */
  PARAMETER,
  /** Either {@link #DEFAULT} or {@link #C}. */
  UNKNOWN,
  C,
  EXPLICIT_C,
  EXPLICIT_UNICODE;

  static DerivedCollation mergeAll(Stream<DerivedCollation> operands) {
    return operands.reduce(NONE, DerivedCollation::mergeWith);
  }

  DerivedCollation mergeWith(DerivedCollation other) {
    return Comparators.max(this, other);
  }

  /** Returns the collation of a column that stores the expression. */
  DerivedCollation toImplicit() {
    return this == EXPLICIT_C ? C : this == EXPLICIT_UNICODE ? DEFAULT : this;
  }

  /**
   * Returns the collation of a result whose type has this one, and whose operands {@code input}.
   */
  DerivedCollation applyToResult(DerivedCollation input) {
    return this == NONE || input == NONE ? this : input;
  }

  /** Returns the collation of a value to which the cluster may add C.utf8 from another source. */
  DerivedCollation toDefaultIfComputed() {
    return this == COMPUTED ? DEFAULT : this;
  }

  boolean canBeC() {
    return this == UNKNOWN || this == C || this == EXPLICIT_C;
  }
}
