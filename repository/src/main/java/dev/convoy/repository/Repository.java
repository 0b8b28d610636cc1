package dev.convoy.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import dev.convoy.repository.store.ObjectStore;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Reads and writes the objects of a backup repository. A read raises XX001 for a missing or corrupt
 * object, and 58030 if the store fails. Thread-safe.
 */
public final class Repository implements AutoCloseable {
  private static final String FORMAT_KEY = "format";
  private static final String FORMAT_TEXT = "Convoy backup repository, format 1\n";
  private static final String PROBE_KEY = "probe";
  private static final int HASH_LENGTH = 64;

  private final String uri;
  private final ObjectStore store;

  Repository(String uri, ObjectStore store) {
    this.uri = uri;
    this.store = store;
  }

  /** Opens an existing repository. */
  public static Repository open(StoreLocation location) {
    Repository repository = new Repository(location.uri(), location.openStore());
    try {
      repository.checkFormat();
      return repository;
    } catch (RuntimeException failure) {
      repository.close();
      throw failure;
    }
  }

  /** Creates a repository, unless it exists, and checks that backups can rely on its store. */
  public static void initialize(StoreLocation location) {
    try (Repository repository = new Repository(location.uri(), location.openStore())) {
      if (repository.store.readObject(FORMAT_KEY).isEmpty()) {
        var _ = repository.store.tryCreateObject(FORMAT_KEY, FORMAT_TEXT.getBytes(UTF_8));
      }
      repository.checkFormat();
      repository.checkExclusiveCreation();
    }
  }

  /** Two concurrent backups would take one number in a store that overwrites on creation. */
  void checkExclusiveCreation() {
    var _ = store.tryCreateObject(PROBE_KEY, new byte[0]);
    // A store takes the creation of equal bytes for a repeated request.
    if (store.tryCreateObject(PROBE_KEY, UUID.randomUUID().toString().getBytes(UTF_8))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has overwritten its object \"%s\" despite If-None-Match, so backups could overwrite each other; use a server that supports conditional writes"
              .formatted(uri, PROBE_KEY));
    }
  }

  private void checkFormat() {
    String text =
        new String(
            store
                .readObject(FORMAT_KEY)
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.IO_ERROR,
                            "%s is not a backup repository: its object \"%s\" is missing"
                                .formatted(uri, FORMAT_KEY))),
            UTF_8);
    if (!text.equals(FORMAT_TEXT)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the object \"%s\" of %s is corrupt, or of a later release: it has \"%s\", expected \"%s\""
              .formatted(
                  FORMAT_KEY, uri, Ascii.truncate(text.strip(), 80, "..."), FORMAT_TEXT.strip()));
    }
  }

  public BackupListing listBackups() {
    BackupListing listing = readListing();
    // A listing is not atomic, so a concurrent backup or prune can look like a gap.
    for (BackupListing previous = null;
        !listing.equals(previous) && !listing.numbers().equals(listing.listExpectedNumbers());
        listing = readListing()) {
      previous = listing;
    }
    return listing;
  }

  private BackupListing readListing() {
    return BackupListing.parseKeys(store.listObjects(BackupListing.PREFIX).keySet());
  }

  public BackupDescriptor readBackup(long number) {
    String key = BackupListing.KeyKind.BACKUP.formatKey(number);
    byte[] bytes = requirePresent(key, store.readObject(key));
    int hashLength = Math.min(HASH_LENGTH, bytes.length);
    return decodeRecord(
        requireHash(
            key,
            Arrays.copyOfRange(bytes, hashLength, bytes.length),
            new String(bytes, 0, hashLength, UTF_8)),
        BackupDescriptor.class);
  }

  /**
   * Returns the latest backup whose time is not after {@code maxTime}. Fails if a damaged
   * descriptor may be that one.
   */
  public BackupDescriptor findBackup(Instant maxTime) {
    BackupListing listing = listBackups();
    String reason = "";
    for (long number : listing.listExpectedNumbers().reversed()) {
      BackupDescriptor backup = readBackup(number);
      if (!backup.getTime().isAfter(maxTime)) {
        return backup;
      }
      reason = " at or before %s; the oldest is of %s".formatted(maxTime, backup.getTime());
    }
    throw new SqlException(SqlState.UNDEFINED_OBJECT, uri + " has no backup" + reason);
  }

  /**
   * Completes {@code backup}, whose other objects are written. Returns false if another backup has
   * taken its number.
   */
  public boolean tryPublishBackup(BackupDescriptor backup) {
    byte[] body = encodeRecord(backup);
    if (listBackups().lastNumber() >= backup.number()
        || !store.tryCreateObject(
            BackupListing.KeyKind.BACKUP.formatKey(backup.number()),
            Bytes.concat(ObjectKey.computeHash(body).getBytes(UTF_8), body))) {
      return false;
    }
    BackupListing listing = raiseMarker(BackupListing.KeyKind.LAST, backup.number());
    if (listing.lastNumber() < backup.number()) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "%s does not list backup %s, which it has stored; use a prefix without an empty, . or .. segment"
              .formatted(uri, backup.number()));
    }
    return listing.firstNumber() <= backup.number();
  }

  /** Writes a marker, and deletes the lower ones of its kind. */
  BackupListing raiseMarker(BackupListing.KeyKind kind, long number) {
    store.writeObject(kind.formatKey(number), new byte[0]);
    Set<String> keys = store.listObjects(BackupListing.PREFIX).keySet();
    kind.parseNumbers(keys)
        .filter(other -> other < number)
        .forEach(other -> store.deleteObject(kind.formatKey(other)));
    return BackupListing.parseKeys(keys);
  }

  public BackupCatalog readCatalog(BackupDescriptor backup) {
    return decodeRecord(readObject(backup.catalog()), BackupCatalog.class);
  }

  public ShardManifest readManifest(ObjectKey key) {
    return decodeRecord(readObject(key), ShardManifest.class);
  }

  public byte[] readSegment(ShardManifest.PackedSegment segment) {
    String key = segment.pack().toString();
    return requireHash(
        key,
        requirePresent(key, store.readRange(key, segment.offset(), segment.length())),
        segment.hash());
  }

  public void requireObject(ObjectKey key) {
    var _ = readObject(key);
  }

  byte[] readObject(ObjectKey objectKey) {
    String key = objectKey.toString();
    return requireHash(key, requirePresent(key, store.readObject(key)), objectKey.hash());
  }

  /** Returns the size of all data objects. */
  public long measureDataBytes() {
    return store.listObjects(ObjectKey.DATA_PREFIX).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  ObjectStore getStore() {
    return store;
  }

  /** Returns the result of {@code read}, or nothing if it meets a missing or corrupt object. */
  public static <T> Optional<T> readIfIntact(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.DATA_CORRUPTED) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  private byte[] requirePresent(String key, Optional<byte[]> bytes) {
    return bytes.orElseThrow(
        () -> new SqlException(SqlState.DATA_CORRUPTED, "%s/%s is missing".formatted(uri, key)));
  }

  private byte[] requireHash(String key, byte[] bytes, String expectedHash) {
    if (!ObjectKey.computeHash(bytes).equals(expectedHash)) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "%s/%s is corrupt: its content does not match its SHA-256 checksum".formatted(uri, key));
    }
    return bytes;
  }

  static byte[] encodeRecord(Record value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(RecordCodec.encode(value));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  private static <T> T decodeRecord(byte[] bytes, Class<T> type) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return RecordCodec.decode(input.readAllBytes(), type);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
