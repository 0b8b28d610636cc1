package dev.convoy.parser.syntax;

/** One ORDER BY item, with the default NULL ordering filled in. */
public record SortItem(Term term, boolean isDescending, boolean isNullsFirst) {}
