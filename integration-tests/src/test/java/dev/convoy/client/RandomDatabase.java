package dev.convoy.client;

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
 * Fills a cluster with random tables, rows, indexes, views, roles and settings, and with the {@link
 * RandomObjects}. Each table and view has the unique column {@code id}. A statement that the
 * cluster refuses is skipped.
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

  /** Without {@code values}, the type takes random text. */
  record ValueType(String name, List<String> values) {}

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
          new ValueType("time", List.of("'24:00'", "'00:00:00.000001'")),
          new ValueType("bytea", List.of("''", "'\\x00ff5c0a'", "'\\x20'")),
          new ValueType(
              "json", List.of("' {\"a\": 1.0, \"a\":\n\"\\u0000\"} '", "'null'", "'\"\\\\\"'")),
          new ValueType(
              "jsonb",
              List.of("'{\"\": [1.10, 1e30, {}], \"\\t\": \"\\\\N\"}'", "'null'", "'\"\"'")),
          new ValueType("text COLLATE \"C.utf8\"", List.of()),
          new ValueType("name", List.of()),
          new ValueType("\"char\"", List.of("'a'", "''", "'\\303'", "' '")),
          new ValueType("oid", List.of("0", "4294967295")),
          new ValueType("regclass", List.of("'pg_catalog.pg_class'", "'public.anchor'", "'-'")),
          new ValueType("regtype", List.of("'integer[]'", "'character varying'")),
          new ValueType("regnamespace", List.of("'pg_catalog'", "'public'")),
          new ValueType("regrole", List.of("'convoy'")),
          new ValueType("regproc", List.of("'now'")),
          new ValueType("regprocedure", List.of("'upper(text)'")),
          new ValueType("uuid", List.of("'ffffffff-ffff-ffff-ffff-ffffffffffff'")));

  private record Column(String name, ValueType elementType, boolean isArray) {
    String getType() {
      return elementType.name().replaceFirst("( COLLATE .*)?$", isArray ? "[]$1" : "$1");
    }
  }

  private final Random random;
  private final SqlClient client;
  private final List<String> relations = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private final List<ValueType> userTypes = new ArrayList<>();
  private final RandomObjects objects;
  private int refusedCount;

  RandomDatabase(Random random, SqlClient client) {
    this.random = random;
    this.client = client;
    objects = new RandomObjects(this, random);
  }

  /** Returns the statements that were accepted. */
  List<String> createObjects() throws SQLException {
    client.execute(
        "SET TimeZone = " + chooseElement(List.of("'UTC'", "'Europe/Amsterdam'", "'-11'")));
    client.execute("CREATE SEQUENCE public.anchor");
    userTypes.addAll(objects.createIndependentObjects());
    for (int count = 0; count < 3; count++) {
      createTable();
    }
    for (int count = 0; count < 3 && !relations.isEmpty(); count++) {
      createView();
    }
    objects.alterObjects(createRoles(), relations);
    if (refusedCount > log.size()) {
      throw new AssertionError("most statements were refused; the others are " + log);
    }
    return log;
  }

  private void createTable() throws SQLException {
    String table = objects.createQualifiedName();
    List<Column> columns = new ArrayList<>();
    for (int count = 2 + random.nextInt(5); columns.size() < count; ) {
      columns.add(
          new Column(
              createName(),
              chooseElement(userTypes.isEmpty() || random.nextInt(4) > 0 ? TYPES : userTypes),
              random.nextInt(4) == 0));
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
    objects.extendTable(table);
    String newName = quoteName(createName());
    boolean isRenamed =
        random.nextInt(4) == 0 && tryStatement("ALTER TABLE " + table + " RENAME TO " + newName);
    relations.add(
        isRenamed
            ? table.replaceFirst("(?s)^((?:\"[^\"]*\")+|public)\\..*", "$1.") + newName
            : table);
  }

  private void createView() throws SQLException {
    String view = objects.createQualifiedName();
    String query =
        "SELECT *, %s AS %s, %s AS %s, timestamptz '2026-07-01 10:00' AS %s /* ; */ FROM %s WHERE id <> 3 -- ;"
            .formatted(
                objects.createExpression("id"),
                quoteName(createName()),
                quoteLiteral(createText()),
                quoteName(createName()),
                quoteName(createName()),
                chooseElement(relations));
    String form =
        chooseElement(
            List.of(
                "VIEW %s AS %s",
                "VIEW %s WITH (security_barrier) AS %s",
                "MATERIALIZED VIEW %s AS %s",
                "MATERIALIZED VIEW %s AS %s\nWITH NO DATA"));
    if (tryStatement("CREATE " + form.formatted(view, query))) {
      relations.add(view);
    }
  }

  private List<String> createRoles() throws SQLException {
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
    return roles;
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

  String createName() {
    return random.nextInt(5) == 0
        ? chooseElement(SPECIAL_NAMES)
        : createText() + chooseElement(TEXT_PIECES);
  }

  String createText() {
    List<String> pieces = new ArrayList<>(TEXT_PIECES);
    Collections.shuffle(pieces, random);
    return String.join("", pieces.subList(0, random.nextInt(4)));
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean tryStatement(String sql) throws SQLException {
    try {
      client.execute(sql);
      log.add(sql);
      return true;
    } catch (SQLException failure) {
      // Only invalid input may be refused, not by an internal error or a lost connection.
      if (!String.valueOf(failure.getSQLState()).matches("(0A|0L|22|23|2B|42|54|55)...")) {
        throw new SQLException(sql, failure);
      }
      refusedCount++;
      return false;
    }
  }
}
