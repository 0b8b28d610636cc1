package dev.convoy.cli.transfer.backup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.OutputStream;

/** A checksum of the written lines that does not depend on their order. */
final class RowChecksum extends OutputStream {
  private Hasher line = Hashing.murmur3_128().newHasher();
  private long value;

  @Override
  public void write(int character) {
    if (character == '\n') {
      value += line.hash().asLong();
      line = Hashing.murmur3_128().newHasher();
    } else {
      line.putByte((byte) character);
    }
  }

  long getValue() {
    return value;
  }
}
