package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** One line of a run log. */
sealed interface Event {
  /** Returns the fields of the line; the first names the kind. */
  List<Object> getFields();

  /** The first line of a log. The logs of several drivers with one {@code name} form one run. */
  record Start(
      String name,
      DataSet data,
      double queriesPerMinute,
      int durationSeconds,
      double changedRowsPerSecond)
      implements Event {
    @Override
    public List<Object> getFields() {
      return List.of(
          "start",
          name,
          data.dayCount(),
          data.shipmentsPerDay(),
          data.seed(),
          queriesPerMinute,
          durationSeconds,
          data.samplingInterval(),
          changedRowsPerSecond);
    }
  }

  /**
   * The time of a statement of {@code kind}: a template name, {@link #WRITE_KIND}, or {@link
   * #CHANGE_KIND} for a transaction of the live load.
   *
   * @param arrivalSeconds the scheduled arrival after the end of the warm-up; negative during it
   * @param latencyMilliseconds from the scheduled arrival to the last row; infinite if {@code
   *     error} is not empty
   */
  record Timing(
      String kind,
      double arrivalSeconds,
      double latencyMilliseconds,
      StatementCounters counters,
      String error)
      implements Event {
    static final String WRITE_KIND = "write";
    static final String CHANGE_KIND = "change";

    boolean isQuery() {
      return !kind.equals(WRITE_KIND) && !isChange();
    }

    boolean isChange() {
      return kind.equals(CHANGE_KIND);
    }

    boolean isQueryOf(Predicate<QueryTemplate> predicate) {
      return isQuery() && predicate.test(QueryTemplate.findByPrefix(kind));
    }

    double getEndSeconds() {
      return arrivalSeconds + latencyMilliseconds / 1000;
    }

    @Override
    public List<Object> getFields() {
      return List.of(
          "timing",
          kind,
          arrivalSeconds,
          latencyMilliseconds,
          counters.snapshotVersion(),
          counters.commitVersion(),
          counters.cpuMilliseconds(),
          counters.roundTripCount(),
          counters.isWithinBound(),
          error.replaceAll("\\s+", " "));
    }
  }

  /** A query was sent again, because its connection broke. */
  record Resend(double arrivalSeconds) implements Event {
    @Override
    public List<Object> getFields() {
      return List.of("resend", arrivalSeconds);
    }
  }

  /**
   * A query's result, as {@link Sql#queryText} formats it and {@link #abbreviateRows} shortens it.
   */
  record Answer(
      QueryTemplate template, QueryParameters parameters, long snapshotVersion, String rows)
      implements Event {
    private static final int MAX_PREFIX_LENGTH = 300;

    /** Replaces the rows after the first few by their checksum, which keeps the logs small. */
    static String abbreviateRows(String rows) {
      if (rows.length() <= MAX_PREFIX_LENGTH) {
        return rows;
      }
      int prefixLength = rows.lastIndexOf(';', MAX_PREFIX_LENGTH) + 1;
      return rows.substring(0, prefixLength)
          + rows.chars().skip(prefixLength).filter(character -> character == ';').count()
          + " further rows with checksum "
          + java.util.UUID.nameUUIDFromBytes(rows.getBytes(java.nio.charset.StandardCharsets.UTF_8))
          + ";";
    }

    @Override
    public List<Object> getFields() {
      return List.of("answer", template.name(), parameters, snapshotVersion, rows);
    }
  }

  /**
   * A write, logged before it is sent. The random {@code seed} identifies it.
   *
   * @param precedingVersion a version that is below the write's commit version
   */
  record Intent(long seed, long idBlock, long precedingVersion) implements Event {
    @Override
    public List<Object> getFields() {
      return List.of("intent", seed, idBlock, precedingVersion);
    }
  }

  /**
   * A write committed. Its version is in the inclusive range, which is one value unless the
   * acknowledgement was lost.
   */
  record Commit(long seed, long minVersion, long maxVersion) implements Event {
    @Override
    public List<Object> getFields() {
      return List.of("committed", seed, minVersion, maxVersion);
    }
  }

  /** A write failed or changed no row. */
  record Abort(long seed) implements Event {
    @Override
    public List<Object> getFields() {
      return List.of("aborted", seed);
    }
  }

  /**
   * A transaction of the live load, logged before it is sent. The random {@code seed} identifies
   * it.
   *
   * @param firstInsertIndex the index of its first insert among all inserts of {@code part}
   * @param committedInsertCount all inserts of {@code part} below this index have committed
   * @param precedingVersion a version that is below its commit version
   */
  record ChangeIntent(
      long seed,
      ChangeShape shape,
      DriverPart part,
      long firstInsertIndex,
      long committedInsertCount,
      long precedingVersion)
      implements Event {
    long getEndInsertIndex() {
      return firstInsertIndex
          + Collections.frequency(
              ChangeGenerator.drawKinds(seed, shape.rowCount()), RowChange.Kind.INSERT);
    }

    @Override
    public List<Object> getFields() {
      return List.of(
          "change",
          seed,
          shape.rowCount(),
          part,
          firstInsertIndex,
          committedInsertCount,
          precedingVersion,
          shape.frequentKeyShare());
    }
  }

  /**
   * A transaction of the live load committed at {@code version}.
   *
   * @param minVersion the lowest at which an earlier attempt may have committed as well
   * @param endSeconds the time of the acknowledgement, after the end of the warm-up
   */
  record ChangeCommit(
      long seed,
      long minVersion,
      long version,
      long changedRowCount,
      int attemptCount,
      double endSeconds)
      implements Event {
    @Override
    public List<Object> getFields() {
      return List.of(
          "changed", seed, minVersion, version, changedRowCount, attemptCount, endSeconds);
    }
  }

  /** The checksum that {@code table} had at {@code snapshotVersion}. */
  record TableState(FactTable table, long snapshotVersion, Checksum checksum) implements Event {
    @Override
    public List<Object> getFields() {
      return List.of("table", table, snapshotVersion, checksum);
    }
  }

  static Event parse(String line) {
    String[] fields = line.split("\t", -1);
    return switch (fields[0]) {
      case "start" ->
          new Start(
              fields[1],
              new DataSet(
                  Integer.parseInt(fields[2]),
                  Integer.parseInt(fields[3]),
                  Long.parseLong(fields[4]),
                  fields.length > 7 ? Integer.parseInt(fields[7]) : 1),
              Double.parseDouble(fields[5]),
              Integer.parseInt(fields[6]),
              fields.length > 8 ? Double.parseDouble(fields[8]) : 0);
      case "timing" ->
          new Timing(
              fields[1],
              Double.parseDouble(fields[2]),
              Double.parseDouble(fields[3]),
              new StatementCounters(
                  Long.parseLong(fields[4]),
                  Long.parseLong(fields[5]),
                  Double.parseDouble(fields[6]),
                  Long.parseLong(fields[7]),
                  Boolean.parseBoolean(fields[8])),
              fields[9]);
      case "resend" -> new Resend(Double.parseDouble(fields[1]));
      case "answer" ->
          new Answer(
              QueryTemplate.findByPrefix(fields[1]),
              QueryParameters.parse(fields[2]),
              Long.parseLong(fields[3]),
              fields[4]);
      case "intent" ->
          new Intent(
              Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3]));
      case "committed" ->
          new Commit(
              Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3]));
      case "change" ->
          new ChangeIntent(
              Long.parseLong(fields[1]),
              new ChangeShape(
                  Integer.parseInt(fields[2]),
                  fields.length > 7
                      ? Double.parseDouble(fields[7])
                      : ChangeShape.DEFAULT_FREQUENT_KEY_SHARE),
              new DriverPart.Converter().convert(fields[3]),
              Long.parseLong(fields[4]),
              Long.parseLong(fields[5]),
              Long.parseLong(fields[6]));
      case "changed" ->
          new ChangeCommit(
              Long.parseLong(fields[1]),
              Long.parseLong(fields[2]),
              Long.parseLong(fields[3]),
              Long.parseLong(fields[4]),
              Integer.parseInt(fields[5]),
              Double.parseDouble(fields[6]));
      case "table" ->
          new TableState(
              FactTable.valueOf(fields[1]), Long.parseLong(fields[2]), Checksum.parse(fields[3]));
      case "aborted" -> new Abort(Long.parseLong(fields[1]));
      default ->
          throw new IllegalArgumentException("unknown event kind in a run log: " + fields[0]);
    };
  }

  static <T extends Event> List<T> selectKind(List<Event> events, Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
