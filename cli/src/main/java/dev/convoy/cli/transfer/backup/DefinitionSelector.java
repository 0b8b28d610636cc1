package dev.convoy.cli.transfer.backup;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.format.ObjectKeys;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the objects that {@code restore --table} needs. */
final class DefinitionSelector {
  private final ListMultimap<String, Definition> definitionsByLabel;
  private final List<Definition> usableObjects;

  DefinitionSelector(List<Definition> definitions) {
    definitionsByLabel = Multimaps.index(definitions, Definition::table);
    usableObjects =
        definitions.stream()
            .filter(object -> object.isTypeOrFunction() || object.kind().equals("sequence"))
            .toList();
  }

  /** Adds the labels of the types, functions and sequences that the tables need, at any depth. */
  Set<String> selectLabels(List<String> tableNames) {
    return ImmutableSet.copyOf(Traverser.forGraph(this::listUsedLabels).breadthFirst(tableNames));
  }

  /** Returns the objects that other tables may use too. An owned sequence is part of its table. */
  List<Definition> listSharedObjects(Set<String> labels) {
    return usableObjects.stream()
        .filter(object -> labels.contains(object.table()))
        .filter(
            object ->
                labels.stream()
                    .flatMap(label -> definitionsByLabel.get(label).stream())
                    .noneMatch(user -> ownsSequence(user, object)))
        .toList();
  }

  private List<String> listUsedLabels(String label) {
    return usableObjects.stream()
        .filter(
            object ->
                definitionsByLabel.get(label).stream().anyMatch(user -> usesObject(user, object)))
        .map(Definition::table)
        .toList();
  }

  private static boolean usesObject(Definition user, Definition object) {
    TableLabel label = TableLabel.parse(object.table());
    boolean isNamed =
        object.isTypeOrFunction()
            ? user.namesObject(object)
            : ownsSequence(user, object)
                || user.sql()
                    .contains(
                        SchemaFormatter.quoteLiteral(
                            ObjectKeys.formatName(label.schema(), label.name())));
    return isNamed || (user.kind().equals("function") && containsWord(user.sql(), object));
  }

  /**
   * A quoted body, and the literal that names a sequence in any body, may omit the schema and vary
   * the case.
   */
  private static boolean containsWord(String functionSql, Definition object) {
    String name = TableLabel.parse(object.table()).name();
    String pattern =
        switch (object.kind()) {
          case "function" ->
              "(?<!\\w)" + Pattern.quote(name.substring(0, name.lastIndexOf('('))) + "\"?\\s*\\(";
          case "sequence" -> "(?<!\\w)" + Pattern.quote(name) + "\"?'";
          // A type follows the operator or keyword of a cast, or precedes a literal.
          default ->
              "(?:::\\s*%2$s%1$s\\b|AS\\s+%2$s%1$s\"?[\\s\\[\\]]*\\)|(?<!\\w)%1$s\"?\\s+'')"
                  .formatted(Pattern.quote(name), "(?:[\\w\"]+\\.)?\"?");
        };
    int bodyStart = object.isTypeOrFunction() ? functionSql.indexOf(" AS '") : 0;
    return bodyStart >= 0 && Pattern.compile("(?i)" + pattern).matcher(functionSql).find(bodyStart);
  }

  private static boolean ownsSequence(Definition user, Definition object) {
    return user.kind().equals("serial")
        && user.sql().startsWith("ALTER SEQUENCE " + TableLabel.qualifyName(object.table()) + " ");
  }
}
