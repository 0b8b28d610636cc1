package dev.convoy.parser;

import dev.convoy.parser.syntax.Statement;

/** A statement and its text, without the terminating semicolon. */
public record ParsedStatement(Statement statement, String sql) {}
