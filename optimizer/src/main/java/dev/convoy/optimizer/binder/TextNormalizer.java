package dev.convoy.optimizer.binder;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.convoy.parser.NameQualifier;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.StoredTexts;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.OidReference;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fixes the date and time literals of SQL that is stored as text: a view or a column default. A
 * literal such as {@code 'today'}, or a timestamptz without an offset, has the value that it had in
 * the defining statement, whoever reads it later. The user's types, enum values and functions get
 * the spelling of {@link ObjectReferences}.
 */
final class TextNormalizer {
  /**
   * A literal whose value is the same in both of these depends on neither the zone nor the clock.
   */
  private static final List<EvaluationContext> PROBE_CONTEXTS =
      List.of(
          EvaluationContext.DEFAULT,
          new EvaluationContext(
              "Asia/Kathmandu", Interval.MICROSECONDS_PER_DAY, Interval.MICROSECONDS_PER_DAY));

  private record Repetition(Term original, Term copy) {
    <T> void forEachPair(Class<T> type, BiConsumer<T, T> action) {
      Streams.forEachPair(
          SyntaxTrees.streamNodes(original, type), SyntaxTrees.streamNodes(copy, type), action);
    }
  }

  private final BindingContext context;
  private final EvaluationContext evaluation;
  private final List<Repetition> repetitions = new ArrayList<>();
  private final IdentityHashMap<Constant, Term.StringLiteral> sources = new IdentityHashMap<>();
  private final NavigableMap<Term.StringLiteral, Constant> replacements =
      new TreeMap<>(Comparator.comparingInt(Term.StringLiteral::start));

  /** The type that binding has given to each untyped literal. */
  private final NavigableMap<Term.StringLiteral, SqlType> literalTypes =
      new TreeMap<>(Comparator.comparingInt(Term.StringLiteral::start));

  private boolean isRecording;
  private boolean writesIds;
  private boolean isStoredText;
  private @Nullable ViewDescriptor boundBody;
  private NameQualifier names = new NameQualifier();

  TextNormalizer(BindingContext context, EvaluationContext evaluation) {
    this.context = context;
    this.evaluation = evaluation;
  }

  /**
   * Returns {@code sql} with absolute literals. {@code binding} must parse and bind {@code sql}.
   */
  String makeAbsolute(String sql, Runnable binding) {
    return normalizeText(sql, binding, true);
  }

  /**
   * As {@link #makeAbsolute}, for a text that is bound by name: a prepared statement, or the
   * predicate of an index, which knows only the enums of its columns.
   */
  String makeAbsoluteWithNames(String sql, Runnable binding) {
    return normalizeText(sql, binding, false);
  }

  private String normalizeText(String sql, Runnable binding, boolean usesIds) {
    writesIds = usesIds;
    isRecording = true;
    names = new NameQualifier();
    binding.run();
    isRecording = false;
    for (Repetition repetition : repetitions) {
      repetition.forEachPair(Term.FunctionCall.class, names::copyCall);
      repetition.forEachPair(
          Term.StringLiteral.class,
          (original, copy) -> {
            Constant value = replacements.get(original);
            if (value != null && copy.start() < copy.end()) {
              replacements.putIfAbsent(copy, value);
            }
          });
    }
    Maps.filterValues(replacements, value -> value.type().hasObjectNames())
        .keySet()
        .forEach(names::addReplacedLiteral);
    List<NameQualifier.Edit> edits = new ArrayList<>(names.listEdits(sql));
    replacements.forEach(
        (literal, value) ->
            edits.add(
                new NameQualifier.Edit(
                    literal.start(),
                    literal.end(),
                    value.type().hasObjectNames()
                        ? formatOids(sql, literal, value)
                        : formatLiteral(literal, value, edits))));
    replacements.clear();
    literalTypes.clear();
    repetitions.clear();
    String edited = applyEdits(sql, edits);
    return StoredTexts.removeAmbiguousQuotes(ColumnNames.keepNames(sql, edited, edited));
  }

  /**
   * Returns the expression {@code sql} with a cast on each literal that {@code binding} converts to
   * another type than text or varchar.
   */
  String addLiteralCasts(String sql, Runnable binding) {
    List<NameQualifier.Edit> edits = new ArrayList<>();
    var _ =
        makeAbsolute(
            sql,
            () -> {
              binding.run();
              SyntaxTrees.streamNodes(SqlParser.parseExpression(sql), Term.TypeCast.class)
                  .map(Term.TypeCast::operand)
                  .filter(Term.StringLiteral.class::isInstance)
                  .forEach(literalTypes::remove);
              Maps.filterValues(
                      literalTypes,
                      type ->
                          type.getScalarType().kind() == TypeKind.CHAR
                              || !TypeCoercion.isString(type.getScalarType()))
                  .forEach(
                      (literal, type) ->
                          edits.add(
                              new NameQualifier.Edit(
                                  literal.end(),
                                  literal.end(),
                                  "::"
                                      + ObjectReferences.formatType(
                                          TypeCoercion.removeModifiers(type)))));
            });
    return applyEdits(sql, edits);
  }

  /**
   * Returns a text that has, if it is written in a statement, the meaning of the stored text {@code
   * sql}.
   */
  static String qualifyBuiltInCalls(Catalog catalog, String sql) {
    return NameQualifier.qualifyBuiltInCalls(sql, name -> !catalog.listFunctions(name).isEmpty());
  }

  /** Returns the stored text {@code sql} with the current names in place of its ids. */
  static String replaceIds(
      Catalog catalog, String sql, Predicate<FunctionDescriptor> needsSignature) {
    String named = ObjectReferences.replaceIds(catalog, sql, _ -> true, needsSignature);
    boolean hasRenamedObject =
        !named.equals(sql)
            && ObjectReferences.listNames(sql).stream()
                .filter(name -> OidReference.parseName(name).isEmpty())
                .anyMatch(
                    name ->
                        name.listObjects(catalog).stream()
                            .anyMatch(
                                object ->
                                    !ObjectReferences.Name.of(object).name().equals(name.name())));
    return hasRenamedObject ? ColumnNames.keepNames(sql, named, named) : named;
  }

  static String applyEdits(String sql, List<NameQualifier.Edit> edits) {
    StringBuilder text = new StringBuilder(sql);
    edits.stream()
        .sorted(
            Comparator.comparingInt(NameQualifier.Edit::start)
                .thenComparingInt(NameQualifier.Edit::end)
                .reversed())
        .forEachOrdered(
            edit ->
                text.replace(
                    sql.offsetByCodePoints(0, edit.start()),
                    sql.offsetByCodePoints(0, edit.end()),
                    edit.text()));
    return text.toString();
  }

  /**
   * Records that {@code copy} is not bound, because it has the syntax of {@code original}, as in
   * GROUP BY. Their literals must get equal values, so that the two still match.
   */
  void recordRepetition(Term original, Term copy) {
    if (isRecording) {
      repetitions.add(new Repetition(original, copy));
    }
  }

  /**
   * Runs the binding of text that is not part of the statement, such as that of a view which it
   * reads.
   */
  <T> T bindOtherText(Supplier<T> binding) {
    return bindText(true, null, binding);
  }

  /** As {@link #bindOtherText}, but the text is normalized only if there is a {@code body}. */
  <T> T bindFunctionBody(@Nullable ViewDescriptor body, Supplier<T> binding) {
    return bindText(body != null, body, binding);
  }

  /** Returns the current text if it is a function body whose names are bound by id. */
  Optional<ViewDescriptor> findBoundBody() {
    return Optional.ofNullable(boundBody);
  }

  private <T> T bindText(boolean isNormalized, @Nullable ViewDescriptor body, Supplier<T> binding) {
    ViewDescriptor outerBody = boundBody;
    boundBody = body;
    boolean wasRecording = isRecording;
    isRecording = false;
    boolean wasStoredText = isStoredText;
    isStoredText = isNormalized;
    T result = binding.get();
    boundBody = outerBody;
    isStoredText = wasStoredText;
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
    if (source == null) {
      return;
    }
    literalTypes.put(source, value.type());
    // The times of a stored text are absolute, or else those of format 1, which keep their meaning.
    if (value.type().hasObjectNames()
        ? writesIds && new OidLiterals(context).hasReference(value)
        : value.type().getScalarType().enumType() != null
            || (!isStoredText && dependsOnContext(new Cast(literal, value.type(), true)))) {
      replacements.put(source, value);
    }
  }

  private static boolean dependsOnContext(Cast cast) {
    return PROBE_CONTEXTS.stream()
            .map(probe -> ConstantEvaluator.evaluate(cast, probe))
            .distinct()
            .count()
        > 1;
  }

  private String formatOids(String sql, Term.StringLiteral literal, Constant value) {
    int index = sql.offsetByCodePoints(0, literal.start());
    boolean followsWord =
        index > 0 && Character.isUnicodeIdentifierPart(sql.codePointBefore(index));
    return (followsWord ? " " : "") + new OidLiterals(context).formatValue(value);
  }

  /** Returns how the text that is being normalized spells {@code object}. */
  String formatName(RelationDescriptor object) {
    return (writesIds
            ? ObjectReferences.Name.createWithId(object)
            : ObjectReferences.Name.of(object))
        .toSql();
  }

  /** As {@link #formatName}, for the declared type of {@code column}. */
  String formatType(ColumnDescriptor column) {
    return ObjectReferences.formatDeclaredType(context.catalog, column, this::formatName);
  }

  private String formatLiteral(
      Term.StringLiteral literal, Constant value, List<NameQualifier.Edit> edits) {
    String text =
        SequenceReferences.formatLiteral(
            String.valueOf(
                ConstantEvaluator.evaluate(new Cast(value, SqlType.TEXT, true), evaluation)));
    String cast = "::" + formatType(new ColumnDescriptor("", value.type(), true, null));
    return value.type().getScalarType().enumType() == null
            || edits.stream()
                .anyMatch(edit -> edit.start() == literal.end() && edit.text().equals(cast))
        ? text
        : text + cast;
  }

  /**
   * In a stored text, a name without a schema is built in. So is one whose schema has no such
   * object.
   */
  boolean isStoredText() {
    return isStoredText;
  }

  /** As {@link #bindOtherText}, unless {@link #makeAbsolute} is binding that very text. */
  <T> T bindDefinition(Supplier<T> binding) {
    return isRecording ? binding.get() : bindOtherText(binding);
  }

  void recordType(TypeName written, RelationDescriptor type) {
    if (isRecording) {
      String suffix = written.isArray() ? "[]" : "";
      names.addType(
          written,
          formatName(type) + suffix,
          formatName(type) + (writesIds ? ObjectReferences.COLUMN_TYPE_SUFFIX : "") + suffix);
    }
  }

  void recordCall(Term.FunctionCall written, NameQualifier.CallTarget target) {
    if (isRecording) {
      names.addCall(written, target);
    }
  }
}
