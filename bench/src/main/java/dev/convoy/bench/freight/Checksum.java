package dev.convoy.bench.freight;

import static java.util.stream.Collectors.joining;

import dev.convoy.bench.client.Sql;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A row count, and for each column a sum over the rows. Convoy and the reference compute it with
 * the same SQL.
 */
record Checksum(List<BigInteger> sums) {
  /**
   * Each value is weighted by its row's shipment, if {@code columns} have it, so that an exchange
   * of values shows.
   */
  static Checksum compute(Connection connection, List<FactColumn> columns, String source)
      throws SQLException {
    String weight =
        columns.stream().anyMatch(column -> column.name().equals("shipment_id"))
            ? " * (shipment_id % 1009 + 1)"
            : "";
    return parse(
        Sql.queryText(
            connection,
            columns.stream()
                .map(column -> "coalesce(sum(" + column.createDigestSql() + weight + "), 0)")
                .collect(joining(", ", "SELECT count(*), ", " FROM " + source))));
  }

  static Checksum parse(String text) {
    return new Checksum(Pattern.compile("[|;]").splitAsStream(text).map(BigInteger::new).toList());
  }

  long getRowCount() {
    return sums.getFirst().longValueExact();
  }

  Checksum subtract(Checksum other) {
    return new Checksum(
        IntStream.range(0, sums.size())
            .mapToObj(index -> sums.get(index).subtract(other.sums.get(index)))
            .toList());
  }

  @Override
  public String toString() {
    return sums.stream().map(BigInteger::toString).collect(joining("|"));
  }
}
