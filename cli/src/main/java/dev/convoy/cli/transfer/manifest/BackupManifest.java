package dev.convoy.cli.transfer.manifest;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The list of a backup's contents. {@code objects} is null below cluster version 6. */
public record BackupManifest(
    int snapshotId,
    long snapshotVersion,
    List<Definition> definitions,
    @Nullable ObjectGraph objects,
    List<Part> parts) {
  /** The manifest of a complete backup. It is written last. */
  public static final String FILE_NAME = "manifest.properties";

  /** The manifest of a backup in progress, which has no row counts. */
  public static final String PLAN_FILE_NAME = "plan.properties";

  public static final String FORMAT_VERSION = "4";

  /** Release 0.3.0 did not write this property, and no {@link ViewOwners}. */
  public static final String VIEW_OWNERS_KEY = "has_view_owners";

  /** Has the {@link ObjectGraph} in the encoding of a repository, as Base64. */
  public static final String OBJECTS_KEY = "objects";

  /**
   * A statement that restores an object.
   *
   * @param table the label of the table that the object belongs to, the name of a schema, or the
   *     empty string
   */
  public record Definition(String kind, String table, String sql) {
    public static final String OMISSION_KIND = BackupCatalog.Definition.OMISSION_KIND;

    /**
     * A populated materialized view. Its rows are loaded from parts, and {@code sql} is not run.
     */
    public static final String REFRESH_KIND = "refresh";

    public boolean isTypeOrFunction() {
      return Set.of("type", "domain", "function").contains(kind);
    }

    /** Returns whether the SQL may refer to {@code object}, a type or function. */
    public boolean namesObject(Definition object) {
      TableLabel label = TableLabel.parse(object.table);
      String name =
          object.kind.equals("function")
              ? label.name().substring(0, label.name().lastIndexOf('('))
              : label.name();
      return sql.contains(new ObjectReferences.Name(false, label.schema(), name).toSql());
    }

    public boolean isPrivileges() {
      return kind.equals("privileges");
    }

    public Definition withSql(String newSql) {
      return new Definition(kind, table, newSql);
    }

    public boolean isDefaultSettings() {
      return kind.equals("configuration") && sql.startsWith("ALTER ROLE ");
    }
  }

  /**
   * The rows of {@code table} that satisfy {@code condition}, in COPY's text format, compressed.
   *
   * @param checksum the SHA-256 of the uncompressed rows, in hex; empty if it is unknown
   */
  public record Part(
      String table, String condition, String fileName, long rowCount, String checksum) {
    public Part withContent(long newRowCount, MessageDigest digest) {
      return new Part(
          table, condition, fileName, newRowCount, HexFormat.of().formatHex(digest.digest()));
    }

    public static MessageDigest createDigest() {
      try {
        return MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException failure) {
        throw new AssertionError(failure);
      }
    }
  }

  public static BackupManifest parse(Properties properties) {
    ToLongFunction<String> number = key -> Long.parseLong(properties.getProperty(key));
    List<Part> parts = new ArrayList<>();
    for (long index = 0; index < number.applyAsLong("part_count"); index++) {
      String prefix = "part." + index;
      parts.add(
          new Part(
              properties.getProperty(prefix + ".name"),
              properties.getProperty(prefix + ".condition", "true"),
              properties.getProperty(prefix + ".file", getPartFileName(index)),
              number.applyAsLong(prefix + ".row_count"),
              properties.getProperty(prefix + ".sha256", "")));
    }
    List<Definition> definitions = new ArrayList<>();
    for (long index = 0; index < number.applyAsLong("statement_count"); index++) {
      String prefix = "statement." + index;
      definitions.add(
          new Definition(
              properties.getProperty(prefix + ".kind"),
              properties.getProperty(prefix + ".table"),
              properties.getProperty(prefix)));
    }
    String objects = properties.getProperty(OBJECTS_KEY);
    return new BackupManifest(
        Integer.parseInt(properties.getProperty("snapshot_id", "0")),
        number.applyAsLong("snapshot_version"),
        definitions,
        objects == null
            ? null
            : RecordCodec.decode(Base64.getDecoder().decode(objects), ObjectGraph.class),
        parts);
  }

  public static String getPartFileName(long partIndex) {
    return "part-" + partIndex + ".copy.gz";
  }

  public void store(Path file) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("format", FORMAT_VERSION);
    properties.setProperty(VIEW_OWNERS_KEY, "true");
    if (objects != null) {
      properties.setProperty(
          OBJECTS_KEY, Base64.getEncoder().encodeToString(RecordCodec.encode(objects)));
    }
    properties.setProperty("snapshot_id", "" + snapshotId);
    properties.setProperty("snapshot_version", "" + snapshotVersion);
    properties.setProperty("statement_count", "" + definitions.size());
    properties.setProperty("part_count", "" + parts.size());
    for (int index = 0; index < definitions.size(); index++) {
      properties.setProperty("statement." + index, definitions.get(index).sql());
      properties.setProperty("statement." + index + ".kind", definitions.get(index).kind());
      properties.setProperty("statement." + index + ".table", definitions.get(index).table());
    }
    for (int index = 0; index < parts.size(); index++) {
      properties.setProperty("part." + index + ".name", parts.get(index).table());
      properties.setProperty("part." + index + ".condition", parts.get(index).condition());
      properties.setProperty("part." + index + ".row_count", "" + parts.get(index).rowCount());
      properties.setProperty("part." + index + ".sha256", parts.get(index).checksum());
    }
    try (Writer writer = Files.newBufferedWriter(getTemporaryFile(file))) {
      properties.store(writer, "Written by convoy backup");
    }
    DurableFiles.publishFile(getTemporaryFile(file), file);
  }

  public static Path getTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".new");
  }
}
