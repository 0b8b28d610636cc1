package dev.convoy.parser.syntax;

import org.jspecify.annotations.Nullable;

/** An option of a sequence or of an identity column. */
public sealed interface SequenceOption {
  /** The options that take a number. */
  enum Parameter {
    INCREMENT,
    MINVALUE,
    MAXVALUE,
    START,
    RESTART,
    CACHE
  }

  /** {@code value} is null for the default, as in NO MAXVALUE. */
  record Numeric(Parameter parameter, @Nullable Long value) implements SequenceOption {}

  /** AS. */
  record ValueType(TypeName type) implements SequenceOption {}

  /** CYCLE or NO CYCLE. */
  record Cycle(boolean isCyclic) implements SequenceOption {}

  /** OWNED BY. {@code table} is null for NONE. */
  record OwnedBy(@Nullable QualifiedName table, String columnName) implements SequenceOption {}

  /** SEQUENCE NAME. */
  record Name(QualifiedName name) implements SequenceOption {}
}
