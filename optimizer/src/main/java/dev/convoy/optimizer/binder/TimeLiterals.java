package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Fixes the date and time literals of SQL that is stored as text: a view or a column default. A
 * literal such as {@code 'today'}, or a timestamptz without an offset, has the value that it had in
 * the defining statement, whoever reads it later.
 */
final class TimeLiterals {
  /**
   * A literal whose value is the same in both of these depends on neither the zone nor the clock.
   */
  private static final List<EvaluationContext> PROBE_CONTEXTS =
      List.of(
          EvaluationContext.DEFAULT,
          new EvaluationContext(
              "Asia/Kathmandu", Interval.MICROSECONDS_PER_DAY, Interval.MICROSECONDS_PER_DAY));

  private final EvaluationContext evaluation;
  private final IdentityHashMap<Constant, Term.StringLiteral> sources = new IdentityHashMap<>();
  private final NavigableMap<Term.StringLiteral, String> replacements =
      new TreeMap<>(Comparator.comparingInt(Term.StringLiteral::start));
  private boolean isRecording;

  TimeLiterals(EvaluationContext evaluation) {
    this.evaluation = evaluation;
  }

  /**
   * Returns {@code sql} with absolute literals. {@code binding} must parse and bind {@code sql}.
   */
  String makeAbsolute(String sql, Runnable binding) {
    isRecording = true;
    binding.run();
    isRecording = false;
    if (!replacements.isEmpty()) {
      addRepeatedLiterals(sql);
    }
    StringBuilder text = new StringBuilder(sql);
    replacements
        .descendingMap()
        .forEach(
            (literal, value) ->
                text.replace(
                    sql.offsetByCodePoints(0, literal.start()),
                    sql.offsetByCodePoints(0, literal.end()),
                    "'" + value + "'"));
    replacements.clear();
    sources.clear();
    return text.toString();
  }

  /**
   * An expression that repeats another, as in GROUP BY, is matched by its syntax and not bound. Its
   * literals get the values of their bound copies, so that the two still match.
   */
  private void addRepeatedLiterals(String sql) {
    Map<String, List<Integer>> offsetsByText = SqlParser.groupTokenOffsets(sql);
    Set<Integer> boundOffsets =
        sources.values().stream().map(Term.StringLiteral::start).collect(Collectors.toSet());
    for (Term.StringLiteral literal : List.copyOf(replacements.keySet())) {
      String value = replacements.get(literal);
      String text =
          sql.substring(
              sql.offsetByCodePoints(0, literal.start()), sql.offsetByCodePoints(0, literal.end()));
      Map<Boolean, List<Term.StringLiteral>> copiesByBinding =
          Objects.requireNonNullElse(offsetsByText.remove(text), List.<Integer>of()).stream()
              .map(
                  offset ->
                      new Term.StringLiteral(
                          literal.value(), offset, offset + literal.end() - literal.start()))
              .collect(Collectors.partitioningBy(copy -> boundOffsets.contains(copy.start())));
      for (Term.StringLiteral copy : requireNonNull(copiesByBinding.get(false))) {
        if (!requireNonNull(copiesByBinding.get(true)).stream()
            .allMatch(bound -> Objects.equals(value, replacements.get(bound)))) {
          throw SqlException.createUnsupported(
              "storing the literal %s with several types and in a repeated expression"
                  .formatted(text));
        }
        replacements.put(copy, value);
      }
    }
  }

  /**
   * Runs the binding of text that is not part of the statement, such as that of a view which it
   * reads.
   */
  <T> T bindOtherText(Supplier<T> binding) {
    boolean wasRecording = isRecording;
    isRecording = false;
    T result = binding.get();
    isRecording = wasRecording;
    return result;
  }

  Constant bindLiteral(Term.StringLiteral literal) {
    Constant constant = new Constant(SqlType.UNKNOWN, literal.value());
    if (isRecording && literal.start() < literal.end()) {
      sources.put(constant, literal);
    }
    return constant;
  }

  /** Records that the untyped {@code literal} was converted to {@code value}. */
  void recordValue(Constant literal, Constant value) {
    Term.StringLiteral source = isRecording ? sources.get(literal) : null;
    if (source != null
        && PROBE_CONTEXTS.stream()
                .map(
                    probe ->
                        ConstantEvaluator.evaluate(new Cast(literal, value.type(), true), probe))
                .distinct()
                .count()
            > 1) {
      replacements.put(
          source,
          String.valueOf(
              ConstantEvaluator.evaluate(new Cast(value, SqlType.TEXT, true), evaluation)));
    }
  }
}
