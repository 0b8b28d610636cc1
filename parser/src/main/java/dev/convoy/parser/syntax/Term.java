package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value expression. Special syntax that PostgreSQL defines by a function or an operator (EXTRACT,
 * TRIM, LIKE, AT TIME ZONE, CURRENT_DATE) appears as that function or operator.
 */
public sealed interface Term {
  /** A number as written, with its sign. */
  record NumberLiteral(String text) implements Term {}

  /**
   * A quoted string, with escapes resolved. It occupies the code points from {@code start} to
   * before {@code end} of the parsed text, which equality ignores.
   */
  record StringLiteral(String value, int start, int end) implements Term {
    /** Creates a literal that other syntax implies. */
    public StringLiteral(String value) {
      this(value, 0, 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof StringLiteral literal && literal.value.equals(value);
    }

    @Override
    public int hashCode() {
      return value.hashCode();
    }
  }

  /** TRUE or FALSE. */
  record BooleanLiteral(boolean value) implements Term {}

  /** NULL. */
  record NullLiteral() implements Term {}

  /** DEFAULT, in INSERT and UPDATE. */
  record DefaultValue() implements Term {}

  /** {@code $number}, counted from 1. */
  record Parameter(int number) implements Term {}

  /** A column name with its qualifiers. */
  record Name(List<String> parts) implements Term {}

  /** COLLATE. A name under it prefers an input column even in ORDER BY. */
  record Collated(Term operand, String collation) implements Term {}

  /** Returns this term without its COLLATE clause. */
  default Term removeCollation() {
    return this instanceof Collated(Term operand, _) ? operand.removeCollation() : this;
  }

  /** {@code *} or {@code table.*}. */
  record Star(List<String> qualifier) implements Term {}

  /** A prefix operator (one operand) or an infix operator (two). */
  record Operator(String symbol, List<Term> operands) implements Term {}

  /** A chain of AND, or of OR. */
  record Logical(boolean isAnd, List<Term> operands) implements Term {}

  /** NOT. With {@code isInfix}, it is part of an operator such as NOT IN or IS DISTINCT FROM. */
  record Negation(Term operand, boolean isInfix) implements Term {}

  /** IS [NOT] NULL. */
  record NullTest(Term operand, boolean isNegated) implements Term {}

  /** IS TRUE, IS FALSE, or IS UNKNOWN if {@code expected} is null. */
  record BooleanTest(Term operand, @Nullable Boolean expected) implements Term {}

  /** IS NOT DISTINCT FROM. */
  record NotDistinct(Term left, Term right) implements Term {}

  /** BETWEEN. */
  record Between(Term operand, Term lower, Term upper, boolean isSymmetric) implements Term {}

  /** IN over a list. */
  record In(Term operand, List<Term> candidates) implements Term {}

  /**
   * {@code left symbol ANY|ALL (right)}, where {@code right} is a Subquery or an array. It includes
   * IN (query).
   */
  record Quantified(String symbol, boolean isAll, Term left, Term right) implements Term {}

  /** EXISTS. */
  record Exists(Query query) implements Term {}

  /** A scalar or row subquery. */
  record Subquery(Query query) implements Term {}

  /** ARRAY(query). */
  record ArraySubquery(Query query) implements Term {}

  /** ARRAY[...]. */
  record ArrayConstructor(List<Term> elements) implements Term {}

  /** {@code array[index]}. */
  record Subscript(Term array, Term index) implements Term {}

  /** {@code (value).field}. */
  record FieldSelection(Term value, String field) implements Term {}

  /** ROW(...) or a parenthesized list. */
  record Row(List<Term> fields) implements Term {}

  /** CASE; {@code conditions[i]} selects {@code results[i]}. */
  record CaseWhen(@Nullable Term operand, List<Term> conditions, List<Term> results, Term otherwise)
      implements Term {}

  /** CAST, {@code ::} or a typed literal. */
  record TypeCast(Term operand, TypeName type) implements Term {}

  /**
   * A scalar, aggregate or window call. {@code count(*)} has {@code isStar} and no arguments.
   * {@code argumentNames} belong to the last arguments.
   *
   * @param signature the parameter types of the only overload that the call may denote, or null
   */
  record FunctionCall(
      String name,
      List<Term> arguments,
      boolean isStar,
      boolean isDistinct,
      List<SortItem> orderBy,
      boolean isWithinGroup,
      @Nullable Term filter,
      @Nullable WindowDefinition over,
      @Nullable String schema,
      List<String> argumentNames,
      @Nullable String signature,
      TextOffset offset)
      implements Term {
    public static final String BUILT_IN_SCHEMA = "pg_catalog";

    /** Creates a call of a built-in function, which no user's overload can take. */
    public FunctionCall(String name, List<Term> arguments) {
      this(
          name,
          arguments,
          false,
          false,
          List.of(),
          false,
          null,
          null,
          BUILT_IN_SCHEMA,
          List.of(),
          null,
          new TextOffset(-1));
    }

    public boolean hasUserSchema() {
      return schema != null && !schema.equals(BUILT_IN_SCHEMA);
    }

    /** Returns whether the call may denote the built-in function {@code builtInName}. */
    public boolean hasBuiltInName(String builtInName) {
      return name.equals(builtInName) && !hasUserSchema();
    }

    public FunctionCall withoutSchema() {
      return new FunctionCall(
          name,
          arguments,
          isStar,
          isDistinct,
          orderBy,
          isWithinGroup,
          filter,
          over,
          null,
          argumentNames,
          signature,
          offset);
    }
  }

  /** The index of a term's first code point, or -1. It does not affect the equality of terms. */
  record TextOffset(int index) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof TextOffset;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }
}
