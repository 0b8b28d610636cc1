package dev.convoy.parser.syntax;

import java.util.List;

/** The objects on which privileges are granted or revoked. */
public sealed interface GrantTarget {
  /** Tables, views and sequences. */
  record Relations(List<QualifiedName> names) implements GrantTarget {}

  /** ALL TABLES IN SCHEMA, which includes views, or ALL SEQUENCES IN SCHEMA. */
  record AllRelations(List<String> schemas, boolean areSequences) implements GrantTarget {}

  /** The tables and views that {@code owners} create from now on. */
  record FutureRelations(List<String> owners, List<String> schemas) implements GrantTarget {}

  /** SCHEMA. */
  record Schemas(List<String> names) implements GrantTarget {}

  /** DATABASE. */
  record Databases(List<String> names) implements GrantTarget {}
}
