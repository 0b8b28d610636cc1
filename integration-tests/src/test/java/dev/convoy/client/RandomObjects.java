package dev.convoy.client;

import static dev.convoy.server.system.SchemaFormatter.qualifyName;
import static dev.convoy.server.system.SchemaFormatter.quoteLiteral;
import static dev.convoy.server.system.SchemaFormatter.quoteName;

import dev.convoy.client.RandomDatabase.ValueType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The schemas, enums, domains, functions, sequences, constraints, policies and comments of a {@link
 * RandomDatabase}. Each function can be called with one integer.
 */
final class RandomObjects {
  private static final List<String> SEQUENCE_OPTIONS =
      List.of("", "START 40 CACHE 5", "INCREMENT -3", "MINVALUE -2 MAXVALUE 30 INCREMENT 7 CYCLE");

  private final RandomDatabase database;
  private final Random random;
  private final List<String> schemas = new ArrayList<>(List.of("public"));
  private final List<String> enums = new ArrayList<>();
  private final List<String> integerDomains = new ArrayList<>();
  private final List<String> functions = new ArrayList<>();
  private final List<String> sequences = new ArrayList<>();

  RandomObjects(RandomDatabase database, Random random) {
    this.database = database;
    this.random = random;
  }

  String createQualifiedName() {
    return qualifyName(database.chooseElement(schemas), database.createName());
  }

  /** Returns the types that it has created. */
  List<ValueType> createIndependentObjects() throws SQLException {
    String schema = database.createName();
    if (database.tryStatement("CREATE SCHEMA " + quoteName(schema))) {
      schemas.add(schema);
    }
    List<ValueType> types = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      createEnum(types);
      createFunction();
      createDomain(types);
      createFunction();
      String sequence = createQualifiedName();
      if (database.tryStatement(
          "CREATE SEQUENCE %s AS %s %s"
              .formatted(
                  sequence,
                  choose("smallint", "bigint"),
                  database.chooseElement(SEQUENCE_OPTIONS)))) {
        sequences.add(sequence);
      }
    }
    return types;
  }

  private void createEnum(List<ValueType> types) throws SQLException {
    String name = createQualifiedName();
    String label = quoteLiteral(database.createText());
    if (database.tryStatement("CREATE TYPE %s AS ENUM ('open', %s)".formatted(name, label))) {
      database.tryStatement(
          "ALTER TYPE %s ADD VALUE 'late' %s"
              .formatted(name, choose("", "BEFORE 'open'", "AFTER 'open'")));
      enums.add(name);
      types.add(new ValueType(name, List.of("'open'", "'late'", label)));
    }
  }

  private void createDomain(List<ValueType> types) throws SQLException {
    String name = createQualifiedName();
    String base =
        integerDomains.isEmpty() ? "integer" : choose("integer", integerDomains.getFirst());
    if (database.tryStatement(
        "CREATE DOMAIN %s AS %s %s %s"
            .formatted(
                name,
                base,
                choose("", "DEFAULT 3", "DEFAULT (" + createExpression("2") + ")"),
                choose(
                    "",
                    "CHECK (VALUE <> 13)",
                    "CHECK (" + createExpression("VALUE") + " <> 13)")))) {
      integerDomains.add(name);
      types.add(new ValueType(name, List.of("-1", "7")));
    }
    ValueType element =
        types.isEmpty() ? new ValueType("varchar(60)", List.of()) : database.chooseElement(types);
    String wrapper = createQualifiedName();
    if (database.tryStatement(
        "CREATE DOMAIN %s AS %s %s"
            .formatted(wrapper, element.name(), choose("", "", "NOT NULL")))) {
      types.add(new ValueType(wrapper, element.values()));
    }
  }

  private void createFunction() throws SQLException {
    String name = createQualifiedName();
    String value = createExpression("$1") + " + " + random.nextInt(3);
    String body =
        choose(
            "integer RETURN " + value,
            "integer IMMUTABLE STRICT BEGIN ATOMIC SELECT " + value + "; END",
            "integer LANGUAGE sql AS " + quoteLiteral("SELECT " + value),
            "integer LANGUAGE sql SET search_path = public AS " + quoteLiteral("SELECT " + value));
    if (database.tryStatement(
        "CREATE FUNCTION %s(%s) RETURNS %s"
            .formatted(name, choose("integer", "amount integer, step integer DEFAULT 1"), body))) {
      functions.add(name);
    }
    if (random.nextInt(4) == 0) {
      database.tryStatement(
          "CREATE FUNCTION %s(integer) RETURNS TABLE (id integer, label text) LANGUAGE sql STABLE AS %s"
              .formatted(
                  createQualifiedName(),
                  quoteLiteral("SELECT " + value + ", 'a' FROM generate_series(1, 2)")));
    }
  }

  /** Returns an integer expression that may use a function, an enum or a domain. */
  String createExpression(String operand) {
    return switch (random.nextInt(4)) {
      case 0, 1 ->
          functions.isEmpty() ? operand : database.chooseElement(functions) + "(" + operand + ")";
      case 2 ->
          enums.isEmpty()
              ? operand
              : "CASE WHEN %1$s 'late' < 'open'::%1$s THEN %2$s ELSE 5 END"
                  .formatted(database.chooseElement(enums), operand);
      default ->
          integerDomains.isEmpty()
              ? operand
              : "(%s::%s + 0)".formatted(operand, database.chooseElement(integerDomains));
    };
  }

  void extendTable(String table) throws SQLException {
    for (int count = 0; count < 5; count++) {
      String name = quoteName(database.createName());
      String add = "ALTER TABLE " + table + " ADD ";
      String constraint = add + choose("", "CONSTRAINT " + name + " ");
      database.tryStatement(
          switch (random.nextInt(9)) {
            case 0 -> add + name + choose(" serial", " smallserial", " bigserial UNIQUE");
            case 1 ->
                add
                    + "%s integer GENERATED %s AS IDENTITY (START 5 INCREMENT 2)"
                        .formatted(name, choose("ALWAYS", "BY DEFAULT"));
            case 2 ->
                add
                    + "%s bigint DEFAULT nextval(%s)"
                        .formatted(
                            name,
                            quoteLiteral(
                                sequences.isEmpty()
                                    ? "public.anchor"
                                    : database.chooseElement(sequences)));
            case 3 -> add + name + " integer DEFAULT (" + createExpression("4") + ")";
            case 4 -> constraint + choose("UNIQUE (id)", "PRIMARY KEY (id)");
            case 5 ->
                constraint
                    + "CHECK ("
                    + createExpression("id")
                    + choose(" < 200)", " > 2) NOT VALID");
            case 6 -> constraint + "FOREIGN KEY (id) REFERENCES " + table + " (id) NOT ENFORCED";
            case 7 -> "CREATE UNIQUE INDEX " + name + " ON " + table + " (id) WHERE id > 0";
            default ->
                "ALTER TABLE "
                    + table
                    + choose(
                        " ENABLE ROW LEVEL SECURITY",
                        " ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
          });
    }
  }

  /** Adds policies, privileges and comments, and changes objects that others use. */
  void alterObjects(List<String> roles, List<String> relations) throws SQLException {
    for (int count = 0; count < 20 && !relations.isEmpty(); count++) {
      String role = database.chooseElement(roles);
      String grantee = choose(role, "PUBLIC");
      String relation = database.chooseElement(relations);
      String comment = " IS " + quoteLiteral(database.createText() + "a");
      database.tryStatement(
          switch (random.nextInt(6)) {
            case 0, 1 ->
                "CREATE POLICY %s ON %s %s TO %s USING (%s %s)"
                    .formatted(
                        quoteName(database.createName()),
                        relation,
                        choose("", "AS RESTRICTIVE", "FOR SELECT"),
                        grantee,
                        createExpression("id"),
                        choose("> 3", "< 150", "<> length(current_user)"));
            case 2 ->
                "GRANT %s (id) ON %s TO %s"
                    .formatted(choose("SELECT", "INSERT", "UPDATE"), relation, grantee);
            case 3 ->
                "GRANT ALL ON ALL %s IN SCHEMA %s TO %s"
                    .formatted(
                        choose("TABLES", "SEQUENCES"),
                        quoteName(database.chooseElement(schemas)),
                        grantee);
            case 4 -> "GRANT USAGE ON SCHEMA " + quoteName(schemas.getLast()) + " TO " + grantee;
            default -> "COMMENT ON COLUMN " + relation + ".id" + comment;
          });
    }
    for (String sequence : sequences) {
      database.tryStatement(
          "SELECT setval(%s%s".formatted(quoteLiteral(sequence), choose(", -2, false)", ", 20)")));
      alterObject("SEQUENCE " + sequence, roles);
    }
    if (!functions.isEmpty()) {
      // Only the stored calls of the last function can still tell it from this one.
      database.tryStatement(
          "CREATE FUNCTION %s(integer, text DEFAULT '') RETURNS integer RETURN 78"
              .formatted(functions.getLast()));
    }
    for (String function : functions) {
      database.tryStatement(
          "CREATE FUNCTION %s(%s) RETURNS integer RETURN 77"
              .formatted(function, choose("bigint", "text")));
      alterObject("FUNCTION " + function + "(integer)", roles);
    }
    for (String domain : integerDomains) {
      database.tryStatement(
          "ALTER DOMAIN "
              + domain
              + choose(" ADD CHECK (VALUE > 0) NOT VALID", " SET DEFAULT 6", " DROP DEFAULT"));
      alterObject("DOMAIN " + domain, roles);
    }
    for (String name : enums) {
      database.tryStatement(
          "ALTER TYPE "
              + name
              + choose(" ADD VALUE 'new' BEFORE 'late'", " RENAME VALUE 'late' TO 'la''te'"));
      alterObject("TYPE " + name, roles);
    }
    alterObject("SCHEMA " + quoteName(schemas.getLast()), roles);
  }

  private void alterObject(String object, List<String> roles) throws SQLException {
    database.tryStatement(
        choose(
            "COMMENT ON " + object + " IS " + quoteLiteral(database.createText() + "a"),
            "ALTER " + object + " OWNER TO " + database.chooseElement(roles),
            object.equals("SCHEMA \"public\"")
                ? "SELECT"
                : "ALTER " + object + " RENAME TO " + quoteName(database.createName())));
  }

  private String choose(String... choices) {
    return database.chooseElement(List.of(choices));
  }
}
