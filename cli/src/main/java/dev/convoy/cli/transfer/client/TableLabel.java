package dev.convoy.cli.transfer.client;

import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a table in options, messages and manifests: SCHEMA.TABLE, or only TABLE in the schema
 * {@code public}. Letter case counts. A part with a period or a quote is in double quotes.
 */
public record TableLabel(String schema, String name) {
  private static final Pattern LABEL =
      Pattern.compile("(?:(%1$s|[^.\"]++)\\.)?(%1$s|[^.\"]++)".formatted(SqlText.QUOTED_NAME));

  /** Takes any other {@code text} as a name in {@code public}. */
  public static TableLabel parse(String text) {
    Matcher label = LABEL.matcher(text);
    return label.matches()
        ? new TableLabel(
            label.group(1) == null ? SchemaNames.PUBLIC : parsePart(label.group(1)),
            parsePart(label.group(2)))
        : new TableLabel(SchemaNames.PUBLIC, text);
  }

  /** Returns the SQL name for the text of a label. */
  public static String qualifyName(String text) {
    TableLabel label = parse(text);
    return SchemaFormatter.qualifyName(label.schema, label.name);
  }

  /** Returns the condition that two columns of a catalog have the names in the text of a label. */
  public static String formatCondition(String schemaColumn, String nameColumn, String text) {
    TableLabel label = parse(text);
    return "%s::text = %s AND %s::text = %s"
        .formatted(
            schemaColumn,
            SchemaFormatter.quoteLiteral(label.schema),
            nameColumn,
            SchemaFormatter.quoteLiteral(label.name));
  }

  private static String parsePart(String part) {
    return part.startsWith("\"") ? SqlText.unquoteName(part) : part;
  }

  private static String formatPart(String part) {
    return part.contains(".") || part.contains("\"") ? SchemaFormatter.quoteName(part) : part;
  }

  @Override
  public String toString() {
    return (schema.equals(SchemaNames.PUBLIC) ? "" : formatPart(schema) + ".") + formatPart(name);
  }
}
