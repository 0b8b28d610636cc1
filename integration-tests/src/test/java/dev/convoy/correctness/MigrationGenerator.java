package dev.convoy.correctness;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Generates transactions of writes and migrations. Each leaves both tables with id and amount. */
final class MigrationGenerator {
  static final List<String> TABLES = List.of("migrated_a", "migrated_b");

  enum Effect {
    READ,
    /** Changes the definition, or the rows if the update count is positive. */
    CHANGE,
    /** Drops, truncates or renames the table or one of its columns. */
    REMOVAL
  }

  /** In a template, {@code $t} is the table, {@code $k} a key, and {@code $n} a unique number. */
  record Step(String sql, String table, Set<Effect> effects) {
    boolean isQuery() {
      return sql.startsWith("SELECT");
    }

    boolean isWrite() {
      return sql.matches("(INSERT|UPDATE|DELETE) .*");
    }

    boolean canRemoveRows() {
      return effects.contains(Effect.REMOVAL) || sql.matches("DELETE .*|.*UPDATE .*");
    }

    boolean takesAccessExclusiveLock() {
      return sql.matches("(ALTER|DROP|TRUNCATE) .*|LOCK \\w+");
    }

    boolean endsTransaction() {
      return sql.equals("COMMIT") || sql.equals("ROLLBACK");
    }
  }

  private static final Step QUERY = createStep("SELECT * FROM $t", Effect.READ);
  private static final Step CREATE_COPY =
      createStep("CREATE TABLE $t_copy$n (LIKE $t INCLUDING ALL)");
  private static final Step FILL_COPY = createStep("INSERT INTO $t_copy$n TABLE $t", Effect.READ);
  private static final Step RENAME_COPY = createStep("ALTER TABLE $t_copy$n RENAME TO $t");
  private static final Step RELOAD = createStep("INSERT INTO $t TABLE $t_copy$n", Effect.CHANGE);
  private static final Step DELETE_ALL = createStep("DELETE FROM $t", Effect.CHANGE);
  private static final Step TRUNCATE = createRemoval("TRUNCATE $t");
  private static final Step ADD_COLUMN =
      createStep("ALTER TABLE $t ADD added$n bigint DEFAULT $n", Effect.CHANGE);
  private static final Step FILL_COLUMN =
      createStep("UPDATE $t SET added$n = amount", Effect.READ, Effect.CHANGE);
  private static final Step RENAME_COLUMN =
      createRemoval("ALTER TABLE $t RENAME added$n TO amount");

  private static final Step CREATE_SCHEMA = createStep("CREATE SCHEMA $t_schema$n");
  private static final Step MOVE_TO_SCHEMA = createRemoval("ALTER TABLE $t SET SCHEMA $t_schema$n");

  private static final List<Step> WRITES =
      List.of(
          createStep("INSERT INTO $t (id, amount) VALUES ($n, $n)", Effect.CHANGE),
          createStep(
              "INSERT INTO $t (id, amount) VALUES ($k, $n) ON CONFLICT (id) DO UPDATE SET amount = $t.amount + $n",
              Effect.READ,
              Effect.CHANGE),
          createStep(
              "UPDATE $t SET amount = amount + $n WHERE id = $k", Effect.READ, Effect.CHANGE),
          createStep("DELETE FROM $t WHERE id = $k", Effect.CHANGE));

  /** The statements after which PostgreSQL admits no other writer. */
  private static final List<Step> LOCKING_STEPS =
      List.of(
          createStep("LOCK $t"),
          createStep("CREATE INDEX $t_index$n ON $t (amount)"),
          createStep("LOCK $t IN SHARE MODE"),
          createStep("LOCK $t IN EXCLUSIVE MODE"),
          createStep("ALTER TABLE $t ADD note$n text", Effect.CHANGE));

  private static final List<List<Step>> MIGRATIONS =
      List.of(
          List.of(TRUNCATE),
          List.of(ADD_COLUMN, createStep("ALTER TABLE $t ALTER added$n SET NOT NULL")),
          List.of(ADD_COLUMN, FILL_COLUMN),
          List.of(
              ADD_COLUMN,
              FILL_COLUMN,
              createRemoval("ALTER TABLE $t DROP amount CASCADE"),
              RENAME_COLUMN),
          List.of(
              ADD_COLUMN,
              FILL_COLUMN,
              createRemoval("ALTER TABLE $t RENAME amount TO old$n"),
              RENAME_COLUMN),
          List.of(CREATE_COPY, FILL_COPY, createRemoval("DROP TABLE $t CASCADE"), RENAME_COPY),
          List.of(
              CREATE_COPY,
              FILL_COPY,
              createRemoval("ALTER TABLE $t RENAME TO $t_old$n"),
              RENAME_COPY),
          List.of(CREATE_COPY, FILL_COPY, TRUNCATE, RELOAD),
          List.of(
              CREATE_SCHEMA,
              CREATE_COPY,
              FILL_COPY,
              MOVE_TO_SCHEMA,
              RENAME_COPY,
              createStep("DROP SCHEMA $t_schema$n CASCADE")),
          List.of(
              CREATE_SCHEMA,
              MOVE_TO_SCHEMA,
              createStep("ALTER SCHEMA $t_schema$n RENAME TO $t_renamed$n"),
              createStep("ALTER TABLE $t_renamed$n.$t SET SCHEMA public")),
          List.of(
              createStep("CREATE VIEW $t_view$n AS TABLE $t"),
              ADD_COLUMN,
              createStep("COMMENT ON COLUMN $t.added$n IS 'comment $n'")),
          List.of(
              createStep("LOCK $t"),
              createStep("CREATE MATERIALIZED VIEW $t_stored$n AS TABLE $t WITH NO DATA"),
              createStep("REFRESH MATERIALIZED VIEW $t_stored$n", Effect.READ),
              TRUNCATE,
              createStep("INSERT INTO $t TABLE $t_stored$n", Effect.CHANGE)));

  private final SplittableRandom random;
  private int lastNumber = 10;

  MigrationGenerator(SplittableRandom random) {
    this.random = random;
  }

  List<Step> generateTransaction(boolean isMigration, boolean isRepeatableRead) {
    List<Step> steps = new ArrayList<>();
    steps.add(
        createStep(isRepeatableRead ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1" : "BEGIN"));
    for (int count = isMigration ? random.nextInt(2) : random.nextInt(1, 4); count > 0; count--) {
      steps.addAll(expandTemplates(List.of(random.nextInt(5) == 0 ? QUERY : pickElement(WRITES))));
    }
    if (isMigration) {
      steps.addAll(expandTemplates(generateMigration()));
    }
    steps.add(createStep(random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT"));
    return steps;
  }

  private List<Step> generateMigration() {
    if (random.nextInt(5) == 0) {
      return List.of(pickElement(LOCKING_STEPS), CREATE_COPY, FILL_COPY, DELETE_ALL, RELOAD);
    }
    List<Step> steps = new ArrayList<>(pickElement(MIGRATIONS));
    if (random.nextInt(3) == 0) {
      steps.addFirst(pickElement(LOCKING_STEPS));
    }
    return steps;
  }

  private List<Step> expandTemplates(List<Step> templates) {
    String table = TABLES.get(random.nextInt(4) == 0 ? 1 : 0);
    String key = Integer.toString(random.nextInt(1, 4));
    String number = Integer.toString(++lastNumber);
    return templates.stream()
        .map(
            step ->
                new Step(
                    step.sql().replace("$t", table).replace("$k", key).replace("$n", number),
                    table,
                    step.effects()))
        .toList();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Step createStep(String sql, Effect... effects) {
    return new Step(sql, "", Set.of(effects));
  }

  private static Step createRemoval(String sql) {
    return createStep(sql, Effect.CHANGE, Effect.REMOVAL);
  }
}
