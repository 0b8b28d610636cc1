package dev.convoy.client;

import static dev.convoy.server.system.SchemaFormatter.qualifyName;
import static dev.convoy.server.system.SchemaFormatter.quoteLiteral;
import static dev.convoy.server.system.SchemaFormatter.quoteName;

import dev.convoy.testing.SqlClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Fills a cluster with random tables, rows, indexes, views, roles and settings. Each table and view
 * has the unique column {@code id}. A statement that the cluster refuses is skipped.
 */
final class RandomDatabase {
  static final List<String> SETTINGS =
      List.of(
          "statement_timeout = '1min'",
          "lock_timeout = '1ms'",
          "convoy.query_memory_limit = '1.1TB'",
          "convoy.query_memory_limit = '1kB'",
          "convoy.snapshot_id = 7",
          "convoy.subquery_strategy = magic_set",
          "default_transaction_read_only = on",
          "transaction_read_only = on",
          "default_transaction_isolation = 'repeatable read'",
          "transaction_isolation = 'repeatable read'",
          "TimeZone = 'Pacific/Kiritimati'",
          "TimeZone = '-3.5'",
          "application_name = 'a''b; \\'",
          "search_path = \"a b\", public");

  private static final List<String> TEXT_PIECES =
      List.of(
          "a",
          "B",
          "é",
          "🚚",
          " ",
          ", ",
          "'",
          "\"",
          "\\",
          "\\.",
          "\\N",
          "\n",
          "\r",
          "\t",
          "\b",
          "\uFEFF",
          "\u2003",
          "{",
          "}",
          "NULL",
          "; ",
          "--",
          "/*",
          "$$",
          "?",
          "%s",
          "=",
          ".",
          "(",
          " DEFAULT ");
  private static final List<String> SPECIAL_NAMES =
      List.of(
          "pg_class",
          "pg_tables",
          "pg_user",
          "select",
          "ALL",
          "user",
          "current_user",
          "PUBLIC",
          "a, b",
          "a",
          "b");
  private static final List<String> INSTANTS =
      List.of(
          "'infinity'",
          "'-infinity'",
          "'294000-12-31 23:59:59.999999+00'",
          "'294000-12-31 23:59:59-12'",
          "'4713-01-01 00:00:00+00 BC'",
          "'4714-11-24 00:00:00+14 BC'",
          "'0001-01-01 00:00:00+05'",
          "'1880-03-04 10:00:00'",
          "'2026-10-25 02:30:00'",
          "'today'",
          "now()");

  private record ValueType(String name, List<String> values) {}

  private static final List<ValueType> TYPES =
      List.of(
          new ValueType("boolean", List.of("true", "1 IN (2, 3)", "NOT true OR NULL IS NULL")),
          new ValueType("smallint", List.of("-32768", "32767")),
          new ValueType("integer", List.of("-2147483648", "2147483647", "0", "7")),
          new ValueType("bigint", List.of("'-9223372036854775808'", "9223372036854775807", "-1")),
          new ValueType("numeric", List.of("1e1000", "-1e-1000", "0.000", "1 / 3.0", "1e131071")),
          new ValueType("numeric(18, 4)", List.of("-99999999999999.9999", "0.00005")),
          new ValueType("numeric(40, 40)", List.of("1 / 3.0", "-1e-40")),
          new ValueType("real", List.of("'NaN'", "'-0'", "'3.4028235e38'", "'1e-45'", "0.1")),
          new ValueType(
              "double precision",
              List.of("'-Infinity'", "'-0'", "'5e-324'", "'1.7976931348623157e308'", "1e23")),
          new ValueType("text", List.of()),
          new ValueType("varchar(60)", List.of()),
          new ValueType("char(60)", List.of()),
          new ValueType("date", INSTANTS),
          new ValueType("timestamp", INSTANTS),
          new ValueType("timestamptz", INSTANTS),
          new ValueType(
              "interval",
              List.of(
                  "'0'",
                  "'-1 mon 2 days -00:00:00.000001'",
                  "'2147483647 mons'",
                  "'2562047788:00:54.775807'",
                  "interval '-2147483647 days' - interval '1 day'",
                  "interval '-2562047788:00:54.775807' - interval '1 microsecond'")),
          new ValueType("uuid", List.of("'ffffffff-ffff-ffff-ffff-ffffffffffff'")));

  private record Column(String name, ValueType elementType, boolean isArray) {
    String getType() {
      return elementType.name() + (isArray ? "[]" : "");
    }
  }

  private final Random random;
  private final SqlClient client;
  private final List<String> relations = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private int refusedCount;

  RandomDatabase(Random random, SqlClient client) {
    this.random = random;
    this.client = client;
  }

  /** Returns the statements that were accepted. */
  List<String> createObjects() throws SQLException {
    client.execute(
        "SET TimeZone = " + chooseElement(List.of("'UTC'", "'Europe/Amsterdam'", "'-11'")));
    for (int count = 0; count < 3; count++) {
      createTable();
    }
    for (int count = 0; count < 3 && !relations.isEmpty(); count++) {
      createView();
    }
    createRoles();
    if (refusedCount > log.size()) {
      throw new AssertionError("most statements were refused; the others are " + log);
    }
    return log;
  }

  private void createTable() throws SQLException {
    String table = qualifyName("public", createName());
    List<Column> columns = new ArrayList<>();
    for (int count = 2 + random.nextInt(5); columns.size() < count; ) {
      columns.add(new Column(createName(), chooseElement(TYPES), random.nextInt(4) == 0));
    }
    List<String> elements = new ArrayList<>();
    columns.forEach(column -> elements.add(quoteName(column.name()) + " " + column.getType()));
    elements.add(
        random.nextInt(elements.size()),
        "id integer" + (random.nextBoolean() ? " PRIMARY KEY" : ""));
    String options = chooseElement(List.of("distribution = 'replicated'", "shard_key = 'id'"));
    if (random.nextBoolean()) {
      options +=
          ", sort_key = (%s, %s)"
              .formatted(quoteLiteral(columns.get(1).name()), quoteLiteral(columns.get(0).name()));
    }
    if (!tryStatement(
        "CREATE TABLE %s (%s) WITH (%s)".formatted(table, String.join(", ", elements), options))) {
      return;
    }
    String names =
        columns.stream().map(column -> quoteName(column.name())).collect(Collectors.joining(", "));
    for (int id = random.nextInt(12); id > 0; id--) {
      tryStatement(
          "INSERT INTO %s (id, %s) VALUES (%d, %s)"
              .formatted(
                  table,
                  names,
                  id,
                  columns.stream().map(this::createValue).collect(Collectors.joining(", "))));
    }
    for (Column column : columns) {
      String name = quoteName(column.name());
      String alter = "ALTER TABLE " + table + " ";
      tryStatement(
          switch (random.nextInt(8)) {
            case 0 -> alter + "RENAME " + name + " TO " + quoteName(createName());
            case 1 -> alter + "DROP " + name;
            case 2 ->
                alter
                    + "ADD %s %s DEFAULT (%s)"
                        .formatted(quoteName(createName()), column.getType(), createValue(column));
            case 3 -> alter + "ALTER " + name + " SET NOT NULL";
            case 4 ->
                "CREATE INDEX %s ON %s (%s) INCLUDE (id)"
                    .formatted(quoteName(createName()), table, name);
            case 5 ->
                "CREATE INDEX ON %s (id) WHERE %s IS DISTINCT FROM %s"
                    .formatted(table, name, createValue(column));
            default -> alter + "ALTER " + name + " SET DEFAULT " + createValue(column);
          });
    }
    String newName = qualifyName("public", createName());
    boolean isRenamed =
        random.nextInt(4) == 0
            && tryStatement(
                "ALTER TABLE " + table + " RENAME TO " + newName.substring("public.".length()));
    relations.add(isRenamed ? newName : table);
  }

  private void createView() throws SQLException {
    String view = qualifyName("public", createName());
    String query =
        "SELECT *, %s AS %s, timestamptz '2026-07-01 10:00' AS %s /* ; */ FROM %s WHERE id <> 3 -- ;"
            .formatted(
                quoteLiteral(createText()),
                quoteName(createName()),
                quoteName(createName()),
                chooseElement(relations));
    if (tryStatement("CREATE VIEW " + view + " AS " + query)) {
      relations.add(view);
    }
  }

  private void createRoles() throws SQLException {
    List<String> roles = new ArrayList<>(List.of("convoy"));
    for (int count = 0; count < 4; count++) {
      String role = quoteName(createName());
      String options =
          chooseElement(
              List.of(
                  "",
                  "SUPERUSER",
                  "LOGIN CONNECTION LIMIT 0",
                  "VALID UNTIL 'infinity'",
                  "VALID UNTIL '2030-01-01'",
                  "LOGIN PASSWORD 'a''b'"));
      if (tryStatement("CREATE ROLE " + role + " " + options)) {
        roles.add(role);
      }
    }
    for (int count = 0; count < 16 && !relations.isEmpty(); count++) {
      String role = chooseElement(roles);
      String grantee = random.nextInt(4) == 0 ? "PUBLIC" : chooseElement(roles);
      String privileges = chooseElement(List.of("SELECT", "INSERT, UPDATE", "ALL"));
      tryStatement(
          switch (random.nextInt(10)) {
            case 0 -> "GRANT " + chooseElement(roles) + " TO " + role;
            case 1 -> "GRANT pg_read_all_data TO " + role;
            case 2 -> "ALTER TABLE " + chooseElement(relations) + " OWNER TO " + role;
            case 3 ->
                "ALTER DEFAULT PRIVILEGES FOR ROLE %s GRANT %s ON TABLES TO %s"
                    .formatted(role, privileges, grantee);
            case 4 -> "ALTER ROLE " + role + " SET " + chooseElement(SETTINGS);
            case 5 -> "ALTER ROLE ALL SET " + chooseElement(SETTINGS);
            case 6 ->
                "REVOKE %s ON %s FROM %s".formatted(privileges, chooseElement(relations), grantee);
            case 7 ->
                chooseElement(
                    List.of(
                        "GRANT CREATE ON SCHEMA public TO " + role,
                        "REVOKE ALL ON DATABASE convoy FROM PUBLIC"));
            default ->
                "GRANT %s ON %s TO %s".formatted(privileges, chooseElement(relations), grantee);
          });
    }
  }

  private String createValue(Column column) {
    if (!column.isArray() || random.nextInt(8) == 0) {
      return column.isArray() ? "NULL" : createScalar(column.elementType());
    }
    return IntStream.range(0, random.nextInt(4))
        .mapToObj(
            _ -> "(" + createScalar(column.elementType()) + ")::" + column.elementType().name())
        .collect(Collectors.joining(", ", "ARRAY[", "]::" + column.getType()));
  }

  private String createScalar(ValueType type) {
    if (random.nextInt(8) == 0) {
      return "NULL";
    }
    return type.values().isEmpty() ? quoteLiteral(createText()) : chooseElement(type.values());
  }

  private String createName() {
    return random.nextInt(5) == 0
        ? chooseElement(SPECIAL_NAMES)
        : createText() + chooseElement(TEXT_PIECES);
  }

  private String createText() {
    List<String> pieces = new ArrayList<>(TEXT_PIECES);
    Collections.shuffle(pieces, random);
    return String.join("", pieces.subList(0, random.nextInt(4)));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private boolean tryStatement(String sql) throws SQLException {
    try {
      client.execute(sql);
      log.add(sql);
      return true;
    } catch (SQLException failure) {
      // Only invalid input may be refused, not by an internal error or a lost connection.
      if (!String.valueOf(failure.getSQLState()).matches("(0A|0L|22|23|2B|42|54)...")) {
        throw new SQLException(sql, failure);
      }
      refusedCount++;
      return false;
    }
  }
}
