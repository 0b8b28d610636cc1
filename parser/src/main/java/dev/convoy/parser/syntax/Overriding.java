package dev.convoy.parser.syntax;

/** The OVERRIDING clause of an insert. */
public enum Overriding {
  NONE,
  SYSTEM_VALUE,
  USER_VALUE
}
