package dev.convoy.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Reads class path resources. */
public final class Resources {
  private Resources() {}

  public static String readText(String path) {
    try (InputStream input = Resources.class.getResourceAsStream(path)) {
      return new String(requireNonNull(input, path).readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
