package dev.convoy.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.cli.transfer.manifest.ViewOwners;
import dev.convoy.plan.catalog.SchemaNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;

/** Converts a backup of any release to what this release restores. */
public final class BackupMigration {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final byte[] REPLACEMENT_CHARACTER = "\uFFFD".getBytes(UTF_8);

  private BackupMigration() {}

  public static BackupManifest loadManifest(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    String format = String.valueOf(properties.getProperty("format"));
    if (!Set.of("1", "2", "3", BackupManifest.FORMAT_VERSION).contains(format)) {
      throw new IOException(
          "the backup has format %s, but this version reads the formats 1 to %s"
              .formatted(format, BackupManifest.FORMAT_VERSION));
    }
    if (format.equals("1")) {
      upgradeFirstFormat(properties);
    }
    if (!format.equals(BackupManifest.FORMAT_VERSION)) {
      // Before format 4, every table was in the schema public, and its name was never quoted.
      properties.replaceAll(
          (key, value) ->
              key.toString().matches("part\\.\\d+\\.name|statement\\.\\d+\\.table")
                  ? new TableLabel(SchemaNames.PUBLIC, value.toString()).toString()
                  : value);
    }
    BackupManifest manifest = BackupManifest.parse(properties);
    List<Definition> definitions = manifest.definitions();
    if (!format.equals(BackupManifest.FORMAT_VERSION)) {
      definitions =
          definitions.stream()
              .map(
                  definition -> definition.withSql(DefinitionUpgrade.upgradeView(definition.sql())))
              .toList();
    }
    if (Set.of("1", "2").contains(format)) {
      // Build 8e48acdc was the first to write checksums, and the key about settings.
      if (!properties.containsKey("part.0.sha256")) {
        definitions = definitions.stream().map(BackupMigration::upgradeSyntax).toList();
        if (!properties.containsKey("separates_own_settings")) {
          definitions = RoleSettingsUpgrade.separateOwnSettings(definitions, !format.equals("1"));
          definitions = definitions.stream().map(RoleUpgrade::limitDefaultPrivileges).toList();
        }
      }
      definitions =
          definitions.stream()
              .map(
                  definition ->
                      definition.withSql(DefinitionUpgrade.upgradeSearchPaths(definition.sql())))
              .toList();
    }
    definitions = new ArrayList<>(upgradeDefinitions(definitions));
    // Only a superuser's backup has a retained snapshot, and all owners.
    if (manifest.snapshotId() == 0
        && !properties.containsKey(BackupManifest.VIEW_OWNERS_KEY)
        && definitions.stream()
            .noneMatch(definition -> definition.kind().equals(ViewOwners.KIND))) {
      definitions.addAll(ViewOwners.listUnknownOwners(definitions));
    }
    return new BackupManifest(
        manifest.snapshotId(),
        manifest.snapshotVersion(),
        definitions,
        manifest.objects(),
        manifest.parts());
  }

  /** An upgraded cluster keeps the definitions of earlier releases, so any backup can have them. */
  public static List<Definition> upgradeDefinitions(List<Definition> definitions) {
    List<Definition> userObjects =
        definitions.stream().filter(Definition::isTypeOrFunction).toList();
    return definitions.stream()
        .map(SequenceUpgrade::upgradeSequence)
        .map(
            definition ->
                userObjects.stream().noneMatch(definition::namesObject)
                    ? upgradeSchemas(definition)
                    : definition)
        .map(
            definition ->
                definition.withSql(
                    DefinitionUpgrade.upgradeOperands(
                        DefinitionUpgrade.upgradeEscapes(definition.sql()))))
        .map(RoleUpgrade::omitReservedRole)
        .toList();
  }

  /**
   * Returns CREATE TABLE without defaults, which only an earlier release may have accepted,
   * followed by an ALTER TABLE for each of them.
   */
  public static List<String> separateDefaults(String sql, String tableName) {
    return DefinitionUpgrade.separateDefaults(sql, tableName);
  }

  /** Version 0.1.0 could store a zero byte in text, which is invalid. Returns their count. */
  public static long copyReplacingZeros(InputStream input, OutputStream output) throws IOException {
    long zeroCount = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      int start = 0;
      for (int position = 0; position < length; position++) {
        if (buffer[position] == 0) {
          output.write(buffer, start, position - start);
          output.write(REPLACEMENT_CHARACTER);
          start = position + 1;
          zeroCount++;
        }
      }
      output.write(buffer, start, length - start);
    }
    return zeroCount;
  }

  /**
   * Format 1 has one part for each table, and statements without a kind, of which the tables come
   * first.
   */
  private static void upgradeFirstFormat(Properties properties) {
    int tableCount = Integer.parseInt(properties.getProperty("table_count"));
    properties.setProperty("part_count", Integer.toString(tableCount));
    for (int index = 0;
        index < Integer.parseInt(properties.getProperty("statement_count"));
        index++) {
      String key = "statement." + index;
      String sql = properties.getProperty(key);
      String table = properties.getProperty("table." + index + ".name", "");
      properties.setProperty(key, RoleUpgrade.upgradeDefinition(sql));
      properties.setProperty(key + ".table", table);
      properties.setProperty(
          key + ".kind",
          index < tableCount
              ? "table"
              : sql.startsWith("CREATE VIEW ")
                  ? "view"
                  : sql.startsWith("CREATE ROLE ") ? "role" : "other");
      if (index < tableCount) {
        properties.setProperty("part." + index + ".name", table);
        properties.setProperty("part." + index + ".file", "table-" + index + ".copy.gz");
        properties.setProperty(
            "part." + index + ".row_count",
            properties.getProperty("table." + index + ".row_count"));
      }
    }
  }

  private static Definition upgradeSyntax(Definition definition) {
    return switch (definition.kind()) {
      case "table" -> definition.withSql(DefinitionUpgrade.upgradeTable(definition.sql()));
      case "privileges" ->
          definition.withSql(
              DefinitionUpgrade.upgradePrivileges(definition.sql(), definition.table()));
      default -> definition;
    };
  }

  private static Definition upgradeSchemas(Definition definition) {
    return Set.of("table", "view", "index").contains(definition.kind())
        ? definition.withSql(DefinitionUpgrade.upgradeSchemas(definition.sql()))
        : definition;
  }
}
