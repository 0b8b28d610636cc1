package dev.convoy.types.function;

/** The privileges that a call of a sequence function needs when it runs. */
public enum SequenceCheck {
  /** The statement has the sequence's name, or computes it. */
  SCHEMA_AND_SEQUENCE,
  /** A stored definition has the name, so its author has looked it up. */
  SEQUENCE,
  /** The privilege on an identity column, or on the relation that a query reads, suffices. */
  NONE
}
