package dev.convoy.correctness;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A piece of a generated query: text in which each {@code $} stands for the next child. */
record Fragment(Kind kind, String template, List<Fragment> children) {
  /** A dollar sign before a digit is a parameter. */
  private static final Pattern CHILD_MARKER = Pattern.compile("\\$(?!\\d)");

  /** Fragments of one kind can replace each other when their column references stay valid. */
  enum Kind {
    VALUE,
    PREDICATE,
    QUERY,
    SOURCE,
    SYNTAX
  }

  static Fragment of(Kind kind, String template, Fragment... children) {
    return new Fragment(kind, template, List.of(children));
  }

  String toSql() {
    Iterator<Fragment> remaining = children.iterator();
    return CHILD_MARKER
        .matcher(template)
        .replaceAll(_ -> Matcher.quoteReplacement(remaining.next().toSql()));
  }

  /**
   * Returns the fragments that differ from this one by one simplification, the larger steps first.
   */
  Stream<Fragment> listSimplifications() {
    Stream<Fragment> literals =
        switch (kind) {
          case VALUE -> children.isEmpty() ? Stream.empty() : Stream.of(of(kind, "(0 + 1)"));
          case PREDICATE -> template.equals("true") ? Stream.empty() : Stream.of(of(kind, "true"));
          case QUERY, SOURCE, SYNTAX -> Stream.empty();
        };
    Stream<Fragment> descendants =
        listDescendants().filter(descendant -> descendant.kind == kind && kind != Kind.SYNTAX);
    Stream<Fragment> edits =
        IntStream.range(0, children.size())
            .boxed()
            .flatMap(
                index ->
                    children
                        .get(index)
                        .listSimplifications()
                        .map(child -> replaceChild(index, child)));
    return Stream.concat(Stream.concat(literals, descendants), edits);
  }

  private Stream<Fragment> listDescendants() {
    return children.stream()
        .flatMap(child -> Stream.concat(Stream.of(child), child.listDescendants()));
  }

  private Fragment replaceChild(int index, Fragment child) {
    List<Fragment> replaced = new ArrayList<>(children);
    replaced.set(index, child);
    return new Fragment(kind, template, replaced);
  }
}
