package dev.convoy.repository;

import org.jspecify.annotations.Nullable;

/** Writes the objects of one backup in one {@linkplain ObjectKey#area area}. */
public final class AreaWriter {
  private final Repository repository;
  private final String area;
  private final long backupNumber;
  private long addedBytes;

  public AreaWriter(Repository repository, String area, long backupNumber) {
    this.repository = repository;
    this.area = area;
    this.backupNumber = backupNumber;
  }

  /**
   * Returns {@code previous}, an object of the previous backup, if that holds {@code value} and is
   * intact.
   */
  public ObjectKey writeManifest(Record value, @Nullable ObjectKey previous) {
    byte[] bytes = Repository.encodeRecord(value);
    return previous != null
            && previous.hash().equals(ObjectKey.computeHash(bytes))
            && Repository.readIfIntact(() -> repository.readObject(previous)).isPresent()
        ? previous
        : writeObject(ObjectKey.Kind.MANIFEST, bytes);
  }

  ObjectKey writeObject(ObjectKey.Kind kind, byte[] bytes) {
    ObjectKey key = new ObjectKey(area, backupNumber, ObjectKey.computeHash(bytes), kind);
    repository.getStore().writeObject(key.toString(), bytes);
    addedBytes += bytes.length;
    return key;
  }

  void deleteObject(ObjectKey key) {
    repository.getStore().deleteObject(key.toString());
  }

  public long getAddedBytes() {
    return addedBytes;
  }
}
