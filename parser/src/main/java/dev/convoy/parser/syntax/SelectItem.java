package dev.convoy.parser.syntax;

import org.jspecify.annotations.Nullable;

/** One item of a select list or RETURNING list. */
public record SelectItem(Term term, @Nullable String alias) {}
