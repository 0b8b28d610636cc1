package dev.convoy.repository;

import com.google.common.hash.Hashing;
import dev.convoy.types.Tag;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key of a data object.
 *
 * @param area {@link #CATALOG_AREA}, or that of a shard
 * @param hash the SHA-256 of the content, in hex
 */
@Tag("ObjectKey")
public record ObjectKey(String area, long backupNumber, String hash, Kind kind) {
  public static final String CATALOG_AREA = "catalog";
  static final String DATA_PREFIX = "data/";

  private static final Pattern SYNTAX =
      Pattern.compile(
          DATA_PREFIX + "([\\w-]+)/(\\d{10,18})-(\\p{XDigit}{64})\\.(pack|index|manifest)");

  /** What an object holds. */
  @Tag("Kind")
  public enum Kind {
    /** Concatenated segments. */
    PACK,
    /** The {@link ShardManifest} of one pack, from which an interrupted backup continues. */
    INDEX,
    /** A {@link ShardManifest} or a {@link BackupCatalog}. */
    MANIFEST
  }

  public static String getShardArea(int shardIndex) {
    return "shard-" + shardIndex;
  }

  public static String computeHash(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString();
  }

  /** Also accepts a key with a suffix, as the temporary file of an interrupted write has. */
  static Optional<ObjectKey> parsePrefix(String text) {
    Matcher key = SYNTAX.matcher(text);
    return key.lookingAt()
        ? Optional.of(
            new ObjectKey(
                key.group(1),
                Long.parseLong(key.group(2)),
                key.group(3),
                Kind.valueOf(key.group(4).toUpperCase(Locale.ROOT))))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s%s/%010d-%s.%s",
        DATA_PREFIX,
        area,
        backupNumber,
        hash,
        kind.name().toLowerCase(Locale.ROOT));
  }
}
