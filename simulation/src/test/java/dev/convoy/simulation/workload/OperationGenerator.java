package dev.convoy.simulation.workload;

import static dev.convoy.simulation.workload.Draws.drawBoolean;
import static dev.convoy.simulation.workload.Draws.drawElement;
import static dev.convoy.simulation.workload.Draws.drawScale;

import dev.convoy.simulation.history.Key;
import dev.convoy.simulation.history.Row;
import dev.convoy.simulation.workload.Operation.Delivery;
import dev.convoy.simulation.workload.Operation.Query;
import dev.convoy.simulation.workload.Operation.Rule;
import dev.convoy.simulation.workload.Operation.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Draws one operation: its SQL, and the same meaning as functions of rows. */
final class OperationGenerator {
  private static final int FREQUENT_KEY_COUNT = 3;
  private static final String ROW_PARAMETERS =
      "(?::bigint, ?::int, ?::bigint, ?::bigint, ?::bigint, ?::text)";
  private static final String SOURCE_VALUES =
      "s.id, s.category, s.amount, s.tag, s.code, s.padding";

  private final SplittableRandom random;
  private final Profile profile;
  private final Table table;
  private final long tag;

  /** Which ids a statement may name. */
  private enum Ids {
    STABLE,
    DELETABLE,
    ALL
  }

  OperationGenerator(SplittableRandom random, Profile profile, Table table, long tag) {
    this.random = random;
    this.profile = profile;
    this.table = table;
    this.tag = tag;
  }

  Operation createOperation(Form form) {
    return switch (form) {
      case OVERWRITE -> createOverwrite();
      case ACCUMULATE ->
          createUpsert(
              "DO UPDATE SET amount = t.amount + excluded.amount, tag = excluded.tag",
              null,
              (old, added) -> old.withAmount(old.amount() + added.amount(), tag));
      case CONDITIONAL_UPSERT -> createConditionalUpsert();
      case INSERT_IF_ABSENT -> createUpsert("DO NOTHING", _ -> false, (old, _) -> old);
      case INSERT -> createInsert(false);
      case COPY -> createInsert(true);
      case INCREMENT -> createIncrement();
      case UPDATE_BY_KEY -> createUpdateByKey();
      case UPDATE_RANGE -> createRangeUpdate();
      case UPDATE_FROM_SUBQUERY -> createUpdateFromSubquery();
      case UPDATE_BY_CATEGORY -> createUpdateByCategory();
      case MERGE ->
          createMerge(
              Ids.ALL,
              "UPDATE SET amount = t.amount + s.amount, tag = s.tag, category = s.category",
              (old, added) ->
                  old.withAmount(old.amount() + added.amount(), tag)
                      .withCategory(added.category()));
      case MERGE_TOGGLE -> createMerge(Ids.DELETABLE, "DELETE", (_, _) -> null);
      case DELETE -> createDelete();
      case FAILING_UPDATE -> createFailingUpdate();
      case FAILING_UPSERT -> createFailingUpsert();
      case READ_BY_KEY -> createReadByKey();
      case READ_BY_CATEGORY -> createReadByCategory();
    };
  }

  private Write createConditionalUpsert() {
    boolean adds = random.nextBoolean();
    return createUpsert(
        "DO UPDATE SET amount = %sexcluded.amount, tag = excluded.tag WHERE t.amount %% 3 <> 0"
            .formatted(adds ? "t.amount + " : ""),
        old -> old.amount() % 3 != 0,
        (old, added) -> old.withAmount((adds ? old.amount() : 0) + added.amount(), tag));
  }

  private Write createOverwrite() {
    if (drawBoolean(random, 0.2)) {
      return createUpsert(
          "DO UPDATE SET category = greatest(t.category, excluded.category), tag = excluded.tag,"
              + " amount = CASE WHEN t.tag < excluded.tag THEN excluded.amount ELSE t.amount END",
          null,
          (old, added) ->
              old.withAmount(old.tag() < tag ? added.amount() : old.amount(), tag)
                  .withCategory(Math.max(old.category(), added.category())));
    } else if (random.nextBoolean()) {
      return createUpsert(
          "DO UPDATE SET amount = excluded.amount, tag = excluded.tag",
          null,
          (old, added) -> old.withAmount(added.amount(), tag));
    }
    return createUpsert(
        "DO UPDATE SET category = excluded.category, amount = excluded.amount, tag = excluded.tag,"
            + " code = excluded.code, padding = excluded.padding",
        null,
        (_, added) -> added);
  }

  /** {@code condition} is null if the upsert changes each existing row. */
  private Write createUpsert(
      String action, Predicate<Row> condition, BiFunction<Row, Row, Row> combiner) {
    boolean isTotal = condition == null;
    Delivery delivery = drawDelivery(isTotal, true);
    List<Long> ids = drawIds(Ids.ALL);
    if (delivery == Delivery.BATCH && drawBoolean(random, 0.2)) {
      ids.add(drawElement(random, ids));
    }
    List<Rule> rules = new ArrayList<>();
    List<List<Object>> rows = new ArrayList<>();
    for (long id : ids) {
      Row added = drawRow();
      rows.add(listValues(id, added));
      rules.add(
          new Rule(
              table.getKey(id),
              old -> old == null || isTotal || condition.test(old),
              old -> old == null ? added : combiner.apply(old, added)));
    }
    String sql =
        "INSERT INTO %s AS t (%s) VALUES %s ON CONFLICT (id) %s"
            .formatted(table.name(), Table.COLUMNS, formatRows(rows, delivery), action);
    return createWrite(sql, rows, delivery, rules, isTotal, table.usesCodes());
  }

  private Write createInsert(boolean isCopy) {
    List<Long> ids = drawIds(Ids.DELETABLE);
    ids = ids.subList(0, Math.min(ids.size(), random.nextInt(1, 4)));
    Map<Long, Row> added = drawRows(ids);
    List<List<Object>> rows = listValues(added);
    List<Rule> rules =
        ids.stream()
            .map(id -> new Rule(table.getKey(id), Objects::isNull, _ -> added.get(id)))
            .toList();
    Delivery delivery = isCopy ? Delivery.COPY : drawDelivery(true, true);
    String sql =
        isCopy
            ? "COPY %s (%s) FROM STDIN".formatted(table.name(), Table.COLUMNS)
            : "INSERT INTO %s AS t (%s) VALUES %s"
                .formatted(table.name(), Table.COLUMNS, formatRows(rows, delivery));
    return createWrite(sql, rows, delivery, rules, true, true);
  }

  private Write createMerge(Ids kind, String action, BiFunction<Row, Row, Row> combiner) {
    Map<Long, Row> added = drawRows(drawIds(kind));
    List<List<Object>> rows = listValues(added);
    List<Rule> rules = new ArrayList<>();
    added.forEach(
        (id, row) ->
            rules.add(
                new Rule(
                    table.getKey(id),
                    _ -> true,
                    old -> old == null ? row : combiner.apply(old, row))));
    String sql =
        ("MERGE INTO %s t USING (VALUES %s) s (%s) ON t.id = s.id WHEN MATCHED THEN %s"
                + " WHEN NOT MATCHED THEN INSERT (%s) VALUES (%s)")
            .formatted(
                table.name(),
                formatRows(rows, Delivery.ROW_COUNT),
                Table.COLUMNS,
                action,
                Table.COLUMNS,
                SOURCE_VALUES);
    // As in PostgreSQL, a MERGE fails if another transaction inserts its key.
    return createWrite(sql, rows, Delivery.ROW_COUNT, rules, true, true);
  }

  private Write createIncrement() {
    long id = random.nextInt(1, FREQUENT_KEY_COUNT);
    return createWrite(
        "UPDATE %s t SET amount = amount + 1, tag = ? WHERE id = ?".formatted(table.name()),
        List.of(List.of(tag, id)),
        drawDelivery(true, false),
        createRules(List.of(id), Objects::nonNull, old -> old.withAmount(old.amount() + 1, tag)),
        true,
        false);
  }

  private Write createUpdateByKey() {
    boolean isTotal = random.nextBoolean();
    Delivery delivery = drawDelivery(isTotal, true);
    List<Long> ids = drawIds(isTotal ? Ids.STABLE : Ids.ALL);
    long addend = random.nextLong(1, 100);
    List<Rule> rules =
        createRules(ids, Objects::nonNull, old -> old.withAmount(old.amount() + addend, tag));
    String prefix = "UPDATE %s t SET amount = amount + ?, tag = ? ".formatted(table.name());
    if (delivery == Delivery.BATCH) {
      List<List<Object>> rows = ids.stream().map(id -> List.<Object>of(addend, tag, id)).toList();
      return createWrite(prefix + "WHERE id = ?", rows, delivery, rules, isTotal, false);
    }
    String condition =
        random.nextBoolean() ? "WHERE id = ANY (?)" : "FROM unnest(?) s (key) WHERE id = s.key";
    return createWrite(
        prefix + condition,
        List.of(List.of(addend, tag, toArray(ids))),
        delivery,
        rules,
        isTotal,
        false);
  }

  private Write createRangeUpdate() {
    List<Long> ids = drawStableRange();
    int shift = random.nextInt(2);
    return createWrite(
        ("UPDATE %s t SET amount = amount + 1, tag = ?, category = (category + ?) %% %d"
                + " WHERE id BETWEEN ? AND ?")
            .formatted(table.name(), Table.CATEGORY_COUNT),
        List.of(List.of(tag, shift, ids.getFirst(), ids.getLast())),
        drawDelivery(true, false),
        createRules(
            ids,
            Objects::nonNull,
            old ->
                old.withAmount(old.amount() + 1, tag)
                    .withCategory((old.category() + shift) % Table.CATEGORY_COUNT)),
        true,
        false);
  }

  private Write createUpdateFromSubquery() {
    List<Long> ids = drawStableRange();
    long sourceId = random.nextInt(1, FREQUENT_KEY_COUNT);
    return new Write(
        table,
        ("UPDATE %1$s t SET amount = (SELECT amount FROM %1$s WHERE id = ?), tag = ?"
                + " WHERE id BETWEEN ? AND ? RETURNING %2$s")
            .formatted(table.name(), Table.RESULT_COLUMNS),
        List.of(List.of(sourceId, tag, ids.getFirst(), ids.getLast())),
        Delivery.RETURNING,
        createRules(ids, Objects::nonNull, old -> old.withAmount(old.amount(), tag)),
        true,
        table.getKey(sourceId),
        Set.of());
  }

  private Write createUpdateByCategory() {
    int category = random.nextInt(Table.CATEGORY_COUNT);
    return createWrite(
        "UPDATE %s t SET amount = amount + 1, tag = ? WHERE category = ?".formatted(table.name()),
        List.of(List.of(tag, category)),
        Delivery.RETURNING,
        createRules(
            table.listKeys().stream().map(Key::id).toList(),
            old -> old != null && old.category() == category,
            old -> old.withAmount(old.amount() + 1, tag)),
        false,
        false);
  }

  private Write createDelete() {
    List<Long> ids = drawIds(Ids.DELETABLE);
    Delivery delivery = drawDelivery(false, true);
    boolean isBatch = delivery == Delivery.BATCH;
    return createWrite(
        "DELETE FROM %s t WHERE id = %s".formatted(table.name(), isBatch ? "?" : "ANY (?)"),
        isBatch
            ? ids.stream().map(id -> List.<Object>of(id)).toList()
            : List.of(List.of((Object) toArray(ids))),
        delivery,
        createRules(ids, Objects::nonNull, _ -> null),
        false,
        false);
  }

  /** It has no rule, so a result is a violation. */
  private Write createFailingUpdate() {
    List<Long> ids = drawStableRange();
    return new Write(
        table,
        "UPDATE %s t SET amount = 1 / (? - id), tag = ? WHERE id BETWEEN ? AND ?"
            .formatted(table.name()),
        List.of(List.of(ids.getLast(), tag, ids.getFirst(), ids.getLast())),
        Delivery.ROW_COUNT,
        List.of(),
        true,
        null,
        Set.of(SqlStates.DIVISION_BY_ZERO));
  }

  private Write createFailingUpsert() {
    List<List<Object>> rows = new ArrayList<>();
    List<Long> ids = drawIds(Ids.STABLE);
    for (long id : ids) {
      long amount = id == ids.getLast() ? -1 : 1;
      rows.add(listValues(id, new Row(-1, amount, tag, null, 0)));
    }
    String value = table.hasCheck() ? "excluded.amount" : "t.category / (excluded.amount + 1)";
    return new Write(
        table,
        "INSERT INTO %s AS t (%s) VALUES %s ON CONFLICT (id) DO UPDATE SET amount = %s"
            .formatted(table.name(), Table.COLUMNS, formatRows(rows, Delivery.ROW_COUNT), value),
        List.of(rows.stream().flatMap(List::stream).toList()),
        Delivery.ROW_COUNT,
        List.of(),
        true,
        null,
        Set.of(table.hasCheck() ? SqlStates.CHECK_VIOLATION : SqlStates.DIVISION_BY_ZERO));
  }

  private Query createReadByKey() {
    List<Long> ids = drawIds(Ids.ALL);
    boolean isSingle = ids.size() == 1;
    return new Query(
        table,
        "SELECT %s FROM %s t WHERE id = %s"
            .formatted(Table.RESULT_COLUMNS, table.name(), isSingle ? "?" : "ANY (?)"),
        List.of(isSingle ? ids.getFirst() : (Object) toArray(ids)),
        ids.stream().map(table::getKey).toList(),
        row -> row);
  }

  private Query createReadByCategory() {
    int category = random.nextInt(Table.CATEGORY_COUNT);
    return new Query(
        table,
        "SELECT %s FROM %s t WHERE category = ?".formatted(Table.RESULT_COLUMNS, table.name()),
        List.of(category),
        table.listKeys(),
        row -> row != null && row.category() == category ? row : null);
  }

  /** {@code rows} are the executions of a batch, or else the parts of one argument list. */
  private Write createWrite(
      String sql,
      List<List<Object>> rows,
      Delivery delivery,
      List<Rule> rules,
      boolean isTotal,
      boolean canMeetDuplicate) {
    return new Write(
        table,
        delivery == Delivery.RETURNING ? sql + " RETURNING " + Table.RESULT_COLUMNS : sql,
        delivery == Delivery.BATCH || delivery == Delivery.COPY
            ? rows
            : List.of(rows.stream().flatMap(List::stream).toList()),
        delivery,
        rules,
        isTotal,
        null,
        canMeetDuplicate ? Set.of(SqlStates.UNIQUE_VIOLATION) : Set.of());
  }

  private List<Rule> createRules(
      List<Long> ids, Predicate<Row> precondition, UnaryOperator<Row> update) {
    return ids.stream().map(id -> new Rule(table.getKey(id), precondition, update)).toList();
  }

  private Delivery drawDelivery(boolean isTotal, boolean allowsBatch) {
    if (allowsBatch && drawBoolean(random, 0.4)) {
      return Delivery.BATCH;
    }
    return isTotal && drawBoolean(random, 0.75) ? Delivery.ROW_COUNT : Delivery.RETURNING;
  }

  /** Returns distinct ids in a random order. */
  private List<Long> drawIds(Ids kind) {
    int firstId = kind == Ids.DELETABLE ? table.stableCount() + 1 : 1;
    int lastId = kind == Ids.STABLE ? table.stableCount() : table.idCount();
    int maxCount = Math.min(profile.maxKeyCount(), (lastId - firstId + 1) * 3 / 4);
    long count = random.nextBoolean() ? drawScale(random, 1, maxCount) : maxCount;
    Set<Long> ids = new LinkedHashSet<>();
    while (ids.size() < count) {
      if (drawBoolean(random, profile.frequentKeyShare())) {
        int offset = random.nextInt(FREQUENT_KEY_COUNT);
        ids.add((long) (random.nextBoolean() ? firstId + offset : lastId - offset));
      } else {
        ids.add(random.nextLong(firstId, lastId + 1));
      }
    }
    return new ArrayList<>(ids);
  }

  private List<Long> drawStableRange() {
    long count = random.nextBoolean() ? drawScale(random, 2, table.stableCount()) : 10;
    long firstId = random.nextLong(1, table.stableCount() - count + 2);
    return LongStream.range(firstId, firstId + count).boxed().toList();
  }

  private Row drawRow() {
    return new Row(
        random.nextInt(Table.CATEGORY_COUNT),
        random.nextLong(1, 100),
        tag,
        table.usesCodes() && drawBoolean(random, 0.2)
            ? random.nextLong(3L * table.idCount())
            : null,
        random.nextInt(table.maxPaddingLength() + 1));
  }

  private Map<Long, Row> drawRows(List<Long> ids) {
    Map<Long, Row> rows = new LinkedHashMap<>();
    ids.forEach(id -> rows.put(id, drawRow()));
    return rows;
  }

  private static List<List<Object>> listValues(Map<Long, Row> rows) {
    return rows.entrySet().stream().map(row -> listValues(row.getKey(), row.getValue())).toList();
  }

  private static List<Object> listValues(long id, Row row) {
    return Arrays.asList(
        id, row.category(), row.amount(), row.tag(), row.code(), "x".repeat(row.paddingLength()));
  }

  private String formatRows(List<List<Object>> rows, Delivery delivery) {
    return delivery == Delivery.BATCH
        ? "(?, ?, ?, ?, ?, ?)"
        : String.join(", ", Collections.nCopies(rows.size(), ROW_PARAMETERS));
  }

  private static long[] toArray(List<Long> ids) {
    return ids.stream().mapToLong(Long::longValue).toArray();
  }
}
