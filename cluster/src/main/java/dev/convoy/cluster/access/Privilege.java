package dev.convoy.cluster.access;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** A privilege, with its letter in PostgreSQL's access control lists. Stored by name. */
@Tag("Privilege")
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

  /** Returns the privileges that exist on a table or view. */
  public static Set<Privilege> listRelationPrivileges() {
    return EnumSet.range(INSERT, TRIGGER);
  }

  public String getLetter() {
    return String.valueOf(letter);
  }
}
