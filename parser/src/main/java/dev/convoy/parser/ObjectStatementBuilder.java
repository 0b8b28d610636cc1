package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Builds the statements that apply to every kind of object. */
final class ObjectStatementBuilder {
  private ObjectStatementBuilder() {}

  static Statement buildDrop(PostgresParser.DropContext context) {
    ObjectKind kind = Lexemes.getObjectKind(context.objectKind());
    return new Statement.Drop(
        kind,
        context.qualifiedName().stream().map(name -> Lexemes.getObjectName(kind, name)).toList(),
        context.ifExists() != null,
        context.CASCADE() != null);
  }

  static Statement buildRename(PostgresParser.RenameContext context) {
    ObjectKind kind = Lexemes.getObjectKind(context.objectKind());
    boolean changesSchema = context.SET() != null;
    if (changesSchema && (kind == ObjectKind.SCHEMA || kind == ObjectKind.INDEX)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"SCHEMA\"");
    }
    return new Statement.Rename(
        kind,
        Lexemes.getObjectName(kind, context.qualifiedName()),
        context.ifExists() != null,
        changesSchema,
        Lexemes.getName(context.identifier()));
  }

  static Statement buildComment(PostgresParser.CommentContext context) {
    String text =
        Optional.ofNullable(context.string())
            .map(Lexemes::getString)
            .filter(value -> !value.isEmpty())
            .orElse(null);
    if (context.COLUMN() == null) {
      ObjectKind kind =
          context.CONSTRAINT() != null
              ? ObjectKind.TABLE
              : Lexemes.getObjectKind(context.objectKind());
      return new Statement.Comment(
          kind,
          Lexemes.getObjectName(kind, context.qualifiedName()),
          null,
          Lexemes.findName(context.identifier()),
          text);
    }
    // The column, the table, the schema and the database.
    List<String> parts =
        Stream.concat(Stream.of(context.identifier()), context.label().stream())
            .map(Lexemes::getName)
            .toList()
            .reversed();
    if (parts.size() > 3
        && !parts.subList(3, parts.size()).equals(List.of(SchemaQualifiers.DATABASE_NAME))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cross-database references are not implemented: " + String.join(".", parts.reversed()));
    }
    return new Statement.Comment(
        ObjectKind.TABLE,
        new QualifiedName(parts.size() > 2 ? parts.get(2) : null, parts.get(1)),
        parts.getFirst(),
        null,
        text);
  }
}
