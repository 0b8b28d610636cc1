package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.dump.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.QUALIFIED_NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.compilePattern;
import static dev.convoy.cli.transfer.dump.DumpSyntax.getGroup;

import com.google.common.base.Strings;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Replaces the domains of a dump that the cluster refuses by their base types. */
final class DumpedDomains {
  private static final Pattern CREATE_DOMAIN =
      compilePattern(
          ("CREATE DOMAIN (?<name>%1$s) AS (?<type>.+?)(?: COLLATE (?<collation>%1$s))?"
                  + "(?<notNull>(?: CONSTRAINT %2$s)? NOT NULL)?(?: DEFAULT (?<default>.+?))?"
                  + "(?<checks>\\s+(?:CONSTRAINT %2$s )?CHECK .*)?")
              .formatted(QUALIFIED_NAME, NAME));
  private static final Pattern CAST = compilePattern("::(?<type>" + QUALIFIED_NAME + "(?:\\[])?)");

  /** Each domain as a column whose type is no domain. */
  private final Map<String, DumpedTable.Column> domains = new HashMap<>();

  /** Returns false unless {@code sql} is CREATE DOMAIN. pg_dump writes a base domain first. */
  boolean collectStatement(String sql) {
    Matcher match =
        CREATE_DOMAIN.matcher(sql.startsWith("CREATE ") ? DumpSyntax.maskQuotedText(sql) : "");
    if (!match.matches()) {
      return false;
    }
    String name = getGroup(sql, match, "name");
    domains.put(
        name,
        expandColumn(
            new DumpedTable.Column(
                name,
                getGroup(sql, match, "type"),
                Strings.emptyToNull(getGroup(sql, match, "default")),
                false,
                match.group("notNull") == null,
                Strings.emptyToNull(getGroup(sql, match, "collation")))));
    if (match.group("checks") != null) {
      DumpReport.printOmission("the domain " + name + ":" + getGroup(sql, match, "checks"));
    }
    return true;
  }

  /**
   * Gives a column of a domain the base type and, unless it has its own, the domain's default, NOT
   * NULL and collation. An array of a domain gets only the type and the collation.
   */
  DumpedTable.Column expandColumn(DumpedTable.Column column) {
    DumpedTable.Column domain = domains.getOrDefault(column.type(), column);
    DumpedTable.Column element = domains.getOrDefault(getElementType(column.type()), column);
    return new DumpedTable.Column(
        column.name(),
        expandType(column.type()),
        column.defaultSql() == null ? domain.defaultSql() : expandCasts(column.defaultSql()),
        column.isGenerated(),
        column.isNullable() && domain.isNullable(),
        column.collation() == null ? element.collation() : column.collation());
  }

  /** Returns {@code sql} with a cast to the base type for each cast to a domain. */
  String expandCasts(String sql) {
    StringBuilder text = new StringBuilder();
    int copiedEnd = 0;
    for (Matcher cast = CAST.matcher(DumpSyntax.maskQuotedText(sql)); cast.find(); ) {
      text.append(sql, copiedEnd, cast.start("type"));
      text.append(expandType(getGroup(sql, cast, "type")));
      copiedEnd = cast.end();
    }
    return text.append(sql, copiedEnd, sql.length()).toString();
  }

  /** An array of a domain over an array has no equivalent, and stays as it is. */
  private String expandType(String type) {
    String elementType = getElementType(type);
    DumpedTable.Column domain = domains.get(elementType);
    String expanded = domain == null ? type : domain.type() + type.substring(elementType.length());
    return expanded.endsWith("[][]") ? type : expanded;
  }

  private static String getElementType(String type) {
    return type.replaceFirst("\\[]$", "");
  }
}
