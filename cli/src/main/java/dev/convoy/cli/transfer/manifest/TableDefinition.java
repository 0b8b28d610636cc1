package dev.convoy.cli.transfer.manifest;

import static dev.convoy.cli.transfer.client.SqlText.QUOTED_NAME;

import com.google.common.collect.Iterables;
import dev.convoy.cli.transfer.client.SqlText;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The definition of a table in a backup. It is split by tokens, because the parser may refuse a
 * default that an earlier release has stored.
 *
 * @param prefix the text up to the first of {@code elements}
 * @param elements the columns and the primary key
 * @param suffix the rest of CREATE TABLE
 * @param alterations the statements that follow it
 */
public record TableDefinition(
    String prefix, List<String> elements, String suffix, List<String> alterations) {
  private static final Pattern CREATE_TABLE =
      Pattern.compile(
          "(?s)(CREATE TABLE (?:%1$s\\.)?%1$s \\()(.*)(\\) WITH \\(.*\\))".formatted(QUOTED_NAME));

  /** No column matches, since each starts with a quoted name. */
  private static final Pattern PRIMARY_KEY =
      Pattern.compile("(?s)(?:CONSTRAINT (%s) )?(PRIMARY KEY \\(.*)".formatted(QUOTED_NAME));

  public static Optional<TableDefinition> parse(String sql) {
    List<String> statements = SqlText.splitStatements(sql);
    Matcher table = CREATE_TABLE.matcher(statements.getFirst());
    return table.matches()
        ? Optional.of(
            new TableDefinition(
                table.group(1),
                SqlText.splitElements(table.group(2), ","),
                table.group(3),
                statements.subList(1, statements.size())))
        : Optional.empty();
  }

  public TableDefinition withElements(List<String> newElements) {
    return new TableDefinition(prefix, newElements, suffix, alterations);
  }

  public Optional<String> findKeyName() {
    return elements.stream()
        .map(PRIMARY_KEY::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .map(key -> key.group(1))
        .map(SqlText::unquoteName);
  }

  public TableDefinition removeKeyName() {
    return withElements(
        elements.stream()
            .map(
                element -> {
                  Matcher key = PRIMARY_KEY.matcher(element);
                  return key.matches() ? key.group(2) : element;
                })
            .toList());
  }

  public TableDefinition removeKey() {
    return withElements(elements.stream().filter(PRIMARY_KEY.asMatchPredicate().negate()).toList());
  }

  /** Returns CREATE TABLE, without the alterations. */
  public String formatCreation() {
    return prefix + String.join(", ", elements) + suffix;
  }

  public String toSql() {
    return String.join("; ", Iterables.concat(List.of(formatCreation()), alterations));
  }
}
