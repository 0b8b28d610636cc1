package dev.convoy.server.security;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;

/** A privilege, with its letter in PostgreSQL's access control lists. Stored by name. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  /** Raises 42601 for an unknown name. */
  public static Privilege getByName(String name) {
    return name.equals("temp")
        ? TEMPORARY
        : Arrays.stream(values())
            .filter(privilege -> privilege.name().equalsIgnoreCase(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.SYNTAX_ERROR, "unrecognized privilege type \"" + name + "\""));
  }

  public String getLetter() {
    return String.valueOf(letter);
  }
}
