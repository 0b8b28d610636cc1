package dev.convoy.cli.transfer.client;

import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.List;

/** Makes a sequence that other sessions may be using skip the values of loaded rows. */
public record SequenceAdvancer(Client client) {
  /**
   * Sets the later of {@code minPosition} and the current position. Either makes the nodes discard
   * their cached values, which precede the current position. Call it in a transaction.
   *
   * @param name the SQL name of the sequence
   */
  public void advanceSequence(String name, SequencePosition minPosition) throws SQLException {
    String literal = SchemaFormatter.quoteLiteral(name);
    List<String> options =
        client
            .queryRows(
                "SELECT seqincrement, seqcache FROM pg_catalog.pg_sequence WHERE seqrelid = %s::regclass"
                    .formatted(literal))
            .stream()
            .findFirst()
            .orElseThrow(() -> new SQLException(name + " is not a sequence", "42809"));
    // The lock keeps nextval from passing the position between its reading and setval.
    client.execute("ALTER SEQUENCE %s CACHE %s".formatted(name, options.getLast()));
    SequencePosition current = readPosition(name);
    SequencePosition position =
        hasReached(current, minPosition, !options.getFirst().startsWith("-"))
            ? current
            : minPosition;
    client.execute(
        "SELECT pg_catalog.setval(%s, %s, %s)"
            .formatted(literal, position.lastValue(), position.isCalled()));
  }

  /** {@code name} is the SQL name of the sequence. */
  public SequencePosition readPosition(String name) throws SQLException {
    List<String> row = client.queryRows("SELECT last_value, is_called FROM " + name).getFirst();
    return new SequencePosition(Long.parseLong(row.getFirst()), row.getLast().equals("t"));
  }

  /** Returns whether each value that precedes {@code target} also precedes {@code position}. */
  public static boolean hasReached(
      SequencePosition position, SequencePosition target, boolean isAscending) {
    return SequencePosition.getOrder(isAscending).compare(position, target) >= 0;
  }
}
