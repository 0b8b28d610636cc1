package dev.convoy.repository.store;

import java.util.Map;
import java.util.Optional;

/**
 * Objects under keys with slashes. A write is atomic, and durable when it returns. Thread-safe. A
 * failure raises 58030.
 */
public interface ObjectStore extends AutoCloseable {
  void writeObject(String key, byte[] bytes);

  /** Returns false, and changes nothing, if {@code key} exists. */
  boolean tryCreateObject(String key, byte[] bytes);

  Optional<byte[]> readObject(String key);

  /** Returns fewer than {@code length} bytes if the object ends earlier. */
  Optional<byte[]> readRange(String key, int offset, int length);

  /** Returns the size of each object below {@code prefix}, which ends with a slash, by key. */
  Map<String, Long> listObjects(String prefix);

  /** Does nothing if {@code key} does not exist. */
  void deleteObject(String key);

  @Override
  void close();
}
