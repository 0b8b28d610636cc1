package dev.convoy.simulation.history;

/** Identifies a row. */
public record Key(String tableName, long id) {
  @Override
  public String toString() {
    return tableName + " " + id;
  }
}
