package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.server.system.SchemaFormatter;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An index that cannot hold a restored row. Its build was running during the backup and then
 * failed, or an earlier release did not check the range of its predicate's arithmetic.
 */
record InvalidIndex(TableLabel label, String reason) {
  private static final Pattern FAILURE =
      Pattern.compile(
          "(?:ERROR: )(?:node \\d+: )?(.*(?: in the predicate of index| violates unique constraint) \"(.*)\")");

  /** Returns the index that the error of a load names, unless several may be meant. */
  static Optional<InvalidIndex> findIn(Exception failure, List<Definition> definitions) {
    String message = String.valueOf(failure.getMessage());
    Matcher match = FAILURE.matcher(message);
    if (!match.find()) {
      return Optional.empty();
    }
    Pattern creation =
        Pattern.compile(
            "CREATE (?:UNIQUE )?INDEX "
                + Pattern.quote(SchemaFormatter.quoteName(match.group(2)))
                + " ");
    List<String> tables =
        definitions.stream()
            .filter(definition -> creation.matcher(definition.sql()).lookingAt())
            .map(Definition::table)
            .toList();
    // The error of a part starts with its table.
    String prefix = message.substring(message.lastIndexOf('\n', match.start()) + 1);
    return tables.stream()
        .filter(table -> tables.size() == 1 || prefix.startsWith(table + " ("))
        .findFirst()
        .map(
            table ->
                new InvalidIndex(
                    new TableLabel(TableLabel.parse(table).schema(), match.group(2)),
                    match.group(1)));
  }
}
