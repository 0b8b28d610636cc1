package dev.convoy.server.subscription;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;

/**
 * Sums the hashes of the rows of a COPY in text format. The sum depends neither on their order nor
 * on their division into several reads.
 */
final class RowHashingInputStream extends InputStream {
  private static final HashFunction HASH_FUNCTION = Hashing.murmur3_128();

  private final InputStream input;
  private Hasher rowHasher = HASH_FUNCTION.newHasher();
  private long hashSum;

  RowHashingInputStream(InputStream input) {
    this.input = input;
  }

  long getHashSum() {
    return hashSum;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return readNBytes(buffer, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = input.read(buffer, offset, length);
    for (int index = offset; index < offset + byteCount; index++) {
      rowHasher.putByte(buffer[index]);
      if (buffer[index] == '\n') {
        hashSum += rowHasher.hash().asLong();
        rowHasher = HASH_FUNCTION.newHasher();
      }
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
