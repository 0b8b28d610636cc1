package dev.convoy.bench.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeGeneratorTest {
  private static List<RowChange> generateChanges(DataSet data, DriverPart part) {
    return generateChanges(data, part, createShape(500));
  }

  private static ChangeShape createShape(int rowCount) {
    return new ChangeShape(rowCount, ChangeShape.DEFAULT_FREQUENT_KEY_SHARE);
  }

  private static List<RowChange> generateChanges(DataSet data, DriverPart part, ChangeShape shape) {
    List<RowChange> changes = new ArrayList<>();
    long insertCount = 0;
    for (long seed = 0; seed < 200; seed++) {
      Event.ChangeIntent intent =
          new Event.ChangeIntent(seed << 32, shape, part, insertCount, insertCount, 0);
      changes.addAll(new ChangeGenerator(data, part).createChanges(intent));
      insertCount = intent.getEndInsertIndex();
    }
    return changes;
  }

  private static double getFraction(List<RowChange> changes, Predicate<RowChange> predicate) {
    return (double) changes.stream().filter(predicate).count() / changes.size();
  }

  private static List<RowChange> selectKind(List<RowChange> changes, RowChange.Kind kind) {
    return changes.stream().filter(change -> change.kind() == kind).toList();
  }

  private static Set<String> listNewKeys(List<RowChange> changes, RowChange.Kind kind) {
    return selectKind(changes, kind).stream()
        .filter(change -> change.loadedFields().isEmpty())
        .map(change -> change.table() + change.fields().getFirst())
        .collect(Collectors.toSet());
  }

  @Test
  void drawsTheSpecifiedMix() {
    List<RowChange> changes = generateChanges(new DataSet(45, 1_000_000, 1), DriverPart.WHOLE);
    List<RowChange> updates = selectKind(changes, RowChange.Kind.UPDATE);
    assertThat(getFraction(changes, change -> change.kind() == RowChange.Kind.UPDATE))
        .isCloseTo(0.75, within(0.01));
    assertThat(getFraction(changes, RowChange::isDelete)).isCloseTo(0.05, within(0.005));
    assertThat(getFraction(changes, change -> change.table() == FactTable.INVOICES))
        .isCloseTo(0.2, within(0.01));
    assertThat(getFraction(updates, change -> change.updatedColumns().size() > 2))
        .isCloseTo(0.107, within(0.01));
  }

  @Test
  void sendsTheGivenShareOfUpdatesToFrequentKeys() {
    DataSet data = new DataSet(45, 1_000_000, 1);
    List<RowChange> updates =
        selectKind(
            generateChanges(data, DriverPart.WHOLE, new ChangeShape(100, 0.5)),
            RowChange.Kind.UPDATE);
    long keyCount = updates.stream().map(change -> change.fields().getFirst()).distinct().count();
    assertThat((keyCount - 1000.0) / updates.size()).isCloseTo(0.5, within(0.03));
  }

  @Test
  void updatesOnlyRowsThatTheSameDriverInsertedAndNeverDeletes() {
    DataSet data = new DataSet(45, 2000, 1);
    List<RowChange> changes = generateChanges(data, new DriverPart(1, 2));
    Set<String> insertedKeys = listNewKeys(changes, RowChange.Kind.INSERT);
    assertThat(listNewKeys(changes, RowChange.Kind.UPDATE))
        .isNotEmpty()
        .allMatch(insertedKeys::contains)
        .noneMatch(listNewKeys(changes, RowChange.Kind.DELETE)::contains);
    assertThat(listNewKeys(generateChanges(data, new DriverPart(0, 2)), RowChange.Kind.INSERT))
        .noneMatch(insertedKeys::contains);
  }

  @Test
  void changesNoInvoiceBeforeItsInsertHasCommitted() {
    ChangeGenerator generator = new ChangeGenerator(new DataSet(1000, 10, 1), DriverPart.WHOLE);
    List<RowChange> changes =
        LongStream.range(0, 2000)
            .mapToObj(
                seed ->
                    new Event.ChangeIntent(
                        seed << 32, createShape(50), DriverPart.WHOLE, seed % 50, seed % 50, 0))
            .flatMap(
                intent ->
                    generator.createChanges(intent).stream()
                        .filter(
                            change ->
                                change.table() == FactTable.INVOICES
                                    && Long.parseLong(change.fields().get(1))
                                        > 10_000 + intent.committedInsertCount() / 5 * 4))
            .toList();
    assertThat(changes).isNotEmpty().allMatch(change -> change.kind() == RowChange.Kind.INSERT);
  }

  @Test
  void knowsNoStateBetweenAnUnknownOutcomeAndItsRepetition() {
    List<Event> events =
        new ArrayList<>(
            List.of(new Event.ChangeIntent(1, createShape(5), DriverPart.WHOLE, 0, 0, 9)));
    assertThat(LongStream.of(9, 10, 15).mapToObj(new ChangeLedger(events)::isStateKnown))
        .containsExactly(true, false, false);
    events.add(new Event.ChangeCommit(1, 10, 15, 5, 2, 0));
    assertThat(LongStream.of(9, 10, 15).mapToObj(new ChangeLedger(events)::isStateKnown))
        .containsExactly(true, false, true);
  }
}
