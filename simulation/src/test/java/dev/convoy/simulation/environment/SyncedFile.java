package dev.convoy.simulation.environment;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;

/** A file in the mode O_DSYNC. A process can be killed before or after a write takes effect. */
final class SyncedFile extends RandomAccessFile {
  SyncedFile(File file) throws FileNotFoundException {
    super(file, "rw");
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    write(bytes, 0, bytes.length);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Hooks.awaitDisk();
    super.write(bytes, offset, length);
    Hooks.awaitDisk();
  }
}
