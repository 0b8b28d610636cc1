package dev.convoy.cli.transfer.table;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.types.format.Strings;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A column of a table to be loaded.
 *
 * @param constraints the rest of its definition, as SQL
 * @param labels the values of the enum of an existing column
 */
public record TableColumn(String name, String type, String constraints, Set<String> labels) {
  /** Stands for a column of a file that is not loaded. */
  public static final TableColumn IGNORED = new TableColumn("", "text");

  public TableColumn(String name, String type, String constraints) {
    this(name, type, constraints, Set.of());
  }

  public TableColumn(String name, String type) {
    this(name, type, "");
  }

  /** Returns the form in which names are compared. */
  public static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT)
        .replaceAll("[^\\p{L}\\p{N}]+", "_")
        .replaceAll("^_|_$", "");
  }

  /** Returns the name of a new table or column. */
  public static String createName(String name) {
    return Strings.truncateName(normalizeName(name));
  }

  /**
   * Returns the columns that a header cell can name: by its exact spelling, else apart from letter
   * case, else apart from symbols too, else cut to 63 bytes.
   */
  public static List<TableColumn> listMatches(List<TableColumn> columns, String name) {
    String normalizedName = normalizeName(name);
    return Stream.<Predicate<String>>of(
            name::equals,
            name::equalsIgnoreCase,
            other -> !normalizedName.isEmpty() && normalizedName.equals(normalizeName(other)),
            Strings.truncateName(name)::equalsIgnoreCase,
            createName(name)::equals)
        .map(matcher -> columns.stream().filter(column -> matcher.test(column.name())).toList())
        .filter(matches -> !matches.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /**
   * Returns the column for each of {@code names}: {@link #IGNORED} for an unknown one, if that is
   * allowed.
   */
  public static List<TableColumn> resolveNames(
      List<TableColumn> columns, List<String> names, boolean ignoresUnknownNames) {
    List<TableColumn> resolved = new ArrayList<>();
    for (String name : names) {
      List<TableColumn> matches = listMatches(columns, name);
      if (matches.size() > 1) {
        throw new IllegalArgumentException(
            "the name \"%s\" fits each of the columns %s; spell it exactly as in the table"
                .formatted(name, matches.stream().map(TableColumn::name).toList()));
      }
      TableColumn column =
          matches.stream()
              .findFirst()
              .or(() -> Optional.of(IGNORED).filter(_ -> ignoresUnknownNames))
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "the table has no column \""
                              + name
                              + "\"; its columns are "
                              + columns.stream().map(TableColumn::name).toList()
                              + "; to load the others, use --ignore-extra-columns"));
      if (!column.equals(IGNORED) && resolved.contains(column)) {
        throw new IllegalArgumentException("the column \"" + name + "\" occurs twice");
      }
      resolved.add(column);
    }
    return resolved;
  }

  /**
   * Returns the columns of the users' tables and views, by their labels. A domain is replaced by
   * its base type, which decides how a value is read.
   */
  public static Map<String, List<TableColumn>> readTables(Client client) throws SQLException {
    Map<String, String> baseTypesByDomain = new HashMap<>();
    client
        .queryRows(
            """
            SELECT pg_catalog.format_type(oid, NULL), pg_catalog.format_type(typbasetype, typtypmod)
            FROM pg_catalog.pg_type WHERE typtype = 'd'""")
        .forEach(row -> baseTypesByDomain.put(row.get(0), row.get(1)));
    SetMultimap<String, String> labelsByEnum = HashMultimap.create();
    client
        .queryRows(
            "SELECT pg_catalog.format_type(enumtypid, NULL), enumlabel FROM pg_catalog.pg_enum")
        .forEach(row -> labelsByEnum.put(row.get(0), row.get(1)));
    Map<String, List<TableColumn>> tables = new HashMap<>();
    for (List<String> row :
        client.queryRows(
            """
            SELECT c.relname, a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), n.nspname
            FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid
              JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
            WHERE n.nspname !~ '^(pg_|information_schema$|convoy$)' AND c.relkind <> 'i' ORDER BY a.attnum""")) {
      String type = expandDomains(row.get(2), baseTypesByDomain);
      tables
          .computeIfAbsent(
              new TableLabel(row.get(3), row.get(0)).toString(), _ -> new ArrayList<>())
          .add(new TableColumn(row.get(1), type, "", Set.copyOf(labelsByEnum.get(type))));
    }
    return tables;
  }

  private static String expandDomains(String type, Map<String, String> baseTypesByDomain) {
    if (type.endsWith("[]")) {
      return expandDomains(type.substring(0, type.length() - 2), baseTypesByDomain) + "[]";
    }
    String baseType = baseTypesByDomain.get(type);
    return baseType == null ? type : expandDomains(baseType, baseTypesByDomain);
  }

  public boolean isInteger() {
    return type.equals("smallint") || type.equals("integer") || type.equals("bigint");
  }

  public boolean isNumber() {
    return hasType("smallint|integer|bigint|numeric|real|double precision");
  }

  public boolean isDateOrTimestamp() {
    return hasType("date|timestamp|timestamptz");
  }

  boolean isTime() {
    return hasType("time");
  }

  public boolean isText() {
    return hasType("text|character|character varying|bpchar|name");
  }

  public boolean isBinary() {
    return hasType("bytea");
  }

  /** Returns whether an empty field is a value, and white space is part of one. */
  public boolean isString() {
    return isText() || isBinary() || type.equals("\"char\"");
  }

  /** A user's type, such as {@code date_kind}, may begin with one of {@code names}. */
  private boolean hasType(String names) {
    return type.matches("(" + names + ")( ?\\([^)]*\\))?( with(out)? time zone)?");
  }
}
