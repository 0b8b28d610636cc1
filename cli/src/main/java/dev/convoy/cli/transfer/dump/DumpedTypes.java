package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.dump.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.QUALIFIED_NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.compilePattern;
import static dev.convoy.cli.transfer.dump.DumpSyntax.getGroup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The composite types of a dump, which define the columns of its typed tables. */
final class DumpedTypes {
  private static final Pattern CREATE_TYPE =
      compilePattern("CREATE TYPE (?<type>" + QUALIFIED_NAME + ") AS \\((?<elements>.*)\\)");
  private static final Pattern CREATE_TYPED_TABLE =
      compilePattern(
          "CREATE (?:UNLOGGED )?TABLE (?<table>%1$s) OF (?<type>%1$s)(?: \\((?<elements>.*?)\\R\\))?(?:\\R.*)?"
              .formatted(QUALIFIED_NAME));
  private static final Pattern ELEMENT =
      compilePattern("(?<name>" + NAME + ")(?<clauses>.*?)(?:,\\R|\\R?\\z)");

  /** A column, or a table constraint whose first keyword is {@code name}. */
  private record Element(String name, String clauses) {}

  private final Map<String, List<Element>> attributesByType = new HashMap<>();

  /**
   * Records a composite type, or rewrites a typed table as one with a column list. Returns any
   * statement but the latter unchanged.
   */
  String expandStatement(String sql) {
    Matcher matcher =
        CREATE_TYPE.matcher(sql.startsWith("CREATE ") ? DumpSyntax.maskQuotedText(sql) : "");
    if (matcher.matches()) {
      attributesByType.put(getGroup(sql, matcher, "type"), parseElements(sql, matcher));
    } else if (matcher.usePattern(CREATE_TYPED_TABLE).matches()) {
      List<Element> attributes = attributesByType.get(getGroup(sql, matcher, "type"));
      if (attributes != null) {
        return formatTable(
            getGroup(sql, matcher, "table"), attributes, parseElements(sql, matcher));
      }
    }
    return sql;
  }

  private static String formatTable(String table, List<Element> attributes, List<Element> options) {
    Map<String, String> columns = new LinkedHashMap<>();
    attributes.forEach(column -> columns.put(column.name(), column.name() + column.clauses()));
    List<String> elements = new ArrayList<>();
    for (Element option : options) {
      if (columns.containsKey(option.name())) {
        columns.merge(option.name(), option.clauses(), String::concat);
      } else {
        elements.add(option.name() + option.clauses());
      }
    }
    elements.addAll(0, columns.values());
    return "CREATE TABLE " + table + " (\n    " + String.join(",\n    ", elements) + "\n)";
  }

  private static List<Element> parseElements(String sql, MatchResult statement) {
    String text = getGroup(sql, statement, "elements");
    return ELEMENT
        .matcher(DumpSyntax.maskQuotedText(text))
        .results()
        .map(match -> new Element(getGroup(text, match, "name"), getGroup(text, match, "clauses")))
        .toList();
  }
}
