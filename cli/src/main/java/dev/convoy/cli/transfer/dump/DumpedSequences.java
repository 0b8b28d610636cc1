package dev.convoy.cli.transfer.dump;

import dev.convoy.parser.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sequences and identity columns of a dump. They get their positions before the rows are
 * loaded.
 */
final class DumpedSequences {
  private static final Pattern CREATION =
      DumpSyntax.compilePattern(
          "CREATE (?:UNLOGGED )?SEQUENCE (" + DumpSyntax.QUALIFIED_NAME + ").*");
  private static final Pattern ALTERATION =
      DumpSyntax.compilePattern(
          "(?:ALTER SEQUENCE %1$s OWNED BY |SELECT pg_catalog\\.setval\\(|ALTER TABLE %1$s ALTER COLUMN %2$s ADD GENERATED ).*"
              .formatted(DumpSyntax.QUALIFIED_NAME, DumpSyntax.NAME));
  private static final Pattern CALL =
      DumpSyntax.compilePattern("\"?nextval\"?\\('((?:[^']|'')++)'::\"?regclass\"?\\)");

  private final Map<QualifiedName, String> creationsByName = new LinkedHashMap<>();
  private final List<String> alterations = new ArrayList<>();

  /** Returns false if {@code sql} is about something else. */
  boolean collectStatement(String sql) {
    Matcher creation = CREATION.matcher(sql);
    if (creation.matches()) {
      creationsByName.put(QualifiedName.parse(creation.group(1)), sql);
      return true;
    }
    return ALTERATION.matcher(sql).matches() && alterations.add(sql);
  }

  /** Returns a default that can be tested before the sequences exist. */
  String replaceCalls(String defaultSql) {
    return CALL.matcher(defaultSql)
        .replaceAll(
            call ->
                creationsByName.containsKey(QualifiedName.parse(call.group(1).replace("''", "'")))
                    ? "1::bigint"
                    : "$0");
  }

  Collection<String> getCreations() {
    return creationsByName.values();
  }

  /** They need the tables. */
  List<String> getAlterations() {
    return alterations;
  }
}
