package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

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

  private record Repetition(Term.StringLiteral original, Term.StringLiteral copy) {}

  private final EvaluationContext evaluation;
  private final List<Repetition> repetitions = new ArrayList<>();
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
    for (Repetition repetition : repetitions) {
      String value = replacements.get(repetition.original());
      if (value != null && repetition.copy().start() < repetition.copy().end()) {
        replacements.putIfAbsent(repetition.copy(), value);
      }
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
    repetitions.clear();
    return text.toString();
  }

  /**
   * Records that {@code copy} is not bound, because it has the syntax of {@code original}, as in
   * GROUP BY. Their literals must get equal values, so that the two still match.
   */
  void recordRepetition(Term original, Term copy) {
    if (isRecording) {
      Iterator<Term.StringLiteral> copies =
          SyntaxTrees.streamNodes(copy, Term.StringLiteral.class).iterator();
      SyntaxTrees.streamNodes(original, Term.StringLiteral.class)
          .forEachOrdered(literal -> repetitions.add(new Repetition(literal, copies.next())));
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
