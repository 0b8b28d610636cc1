package dev.convoy.plan.catalog;

import dev.convoy.types.IdentityKind;
import dev.convoy.types.format.ObjectKeys;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored default names a sequence in one exact spelling, which a rename of the sequence replaces.
 */
public final class SequenceReferences {
  private static final String PREFIX = "nextval('\"";

  /** Matches a call, whose schema and name it captures, or else any quoted text. */
  private static final Pattern CALL =
      Pattern.compile(
          "nextval\\('\"((?:[^\"]|\"\")++)\"\\.\"((?:[^\"]|\"\")++)\"'::regclass\\)|'[^']*+'");

  private static final Pattern LITERAL = Pattern.compile("(?:'[^']*+')++(?:::regclass)?");

  private static final Pattern READING_FUNCTION = Pattern.compile("(?i)currval|setval");

  private SequenceReferences() {}

  public static String formatLiteral(String name) {
    return "'" + name.replace("'", "''") + "'";
  }

  public static String formatCall(String name) {
    return "nextval(" + formatLiteral(name) + "::regclass)";
  }

  public static String formatCall(RelationDescriptor sequence) {
    return formatCall(ObjectKeys.formatName(sequence.schema(), sequence.name()));
  }

  /** Returns the first argument of currval and setval, as a stored default spells it. */
  public static String formatArgument(RelationDescriptor sequence) {
    return formatLiteral(ObjectKeys.formatName(sequence.schema(), sequence.name())) + "::regclass";
  }

  /**
   * Returns whether the default of {@code column} passes one of {@code objects} to currval or
   * setval.
   */
  public static boolean readsSequence(ColumnDescriptor column, List<RelationDescriptor> objects) {
    String sql = column.defaultSql();
    return sql != null
        && READING_FUNCTION.matcher(sql).find()
        && objects.stream().anyMatch(object -> sql.contains(formatArgument(object)));
  }

  /** Replaces each result of {@link #formatArgument} that is a key of {@code replacements}. */
  public static ColumnDescriptor replaceArguments(
      ColumnDescriptor column, Map<String, String> replacements) {
    return column.defaultSql() == null
        ? column
        : column.withDefault(
            LITERAL
                .matcher(column.defaultSql())
                .replaceAll(
                    literal ->
                        Matcher.quoteReplacement(
                            replacements.getOrDefault(literal.group(), literal.group()))));
  }

  public static boolean usesSequence(ColumnDescriptor column, RelationDescriptor sequence) {
    return column.defaultSql() != null && column.defaultSql().contains(formatCall(sequence));
  }

  public static List<RelationDescriptor.Sequence> listSequences(
      Catalog catalog, ColumnDescriptor column) {
    return column.defaultSql() == null
        ? List.of()
        : findCalls(column)
            .flatMap(
                call ->
                    catalog
                        .findSequence(unescapeName(call.group(1)), unescapeName(call.group(2)))
                        .stream())
            .toList();
  }

  public static List<String> listCalls(TableDescriptor table) {
    return table.columns().stream()
        .flatMap(SequenceReferences::findCalls)
        .map(MatchResult::group)
        .toList();
  }

  private static Stream<MatchResult> findCalls(ColumnDescriptor column) {
    String sql = column.defaultSql();
    return sql == null || !sql.contains(PREFIX)
        ? Stream.of()
        : CALL.matcher(sql).results().filter(call -> call.group(1) != null);
  }

  private static String unescapeName(String text) {
    return text.replace("''", "'").replace("\"\"", "\"");
  }

  /**
   * Returns the sequence of {@code column} if that is an identity column. No other default may use
   * such a sequence.
   */
  public static Optional<RelationDescriptor.Sequence> findIdentity(
      Catalog catalog, ColumnDescriptor column) {
    List<RelationDescriptor.Sequence> sequences = listSequences(catalog, column);
    return sequences.isEmpty() || sequences.getFirst().identity() == IdentityKind.NONE
        ? Optional.empty()
        : Optional.of(sequences.getFirst());
  }

  /**
   * Returns {@code table} with the calls of {@code sequence} changed to {@code renamed}, or without
   * those defaults if that is null.
   */
  public static TableDescriptor replaceCalls(
      TableDescriptor table, RelationDescriptor sequence, @Nullable RelationDescriptor renamed) {
    List<ColumnDescriptor> columns =
        table.columns().stream()
            .map(
                column ->
                    !usesSequence(column, sequence)
                        ? column
                        : column.withDefault(
                            renamed == null
                                ? null
                                : Objects.requireNonNull(column.defaultSql())
                                    .replace(formatCall(sequence), formatCall(renamed))))
            .toList();
    return table.withColumns(columns);
  }
}
