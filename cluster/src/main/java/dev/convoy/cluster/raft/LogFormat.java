package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import dev.convoy.runtime.DurableFiles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of a log file. A <em>batch</em> is the records of one sync.
 *
 * <pre>
 * record = bodyLength:32 bodyChecksum:32 paddingLength:16 batchIndex:48 headerChecksum:32 body
 * body   = entry padding
 * </pre>
 *
 * <p>{@code batchIndex} is the index of the batch's first entry, and so proves that all earlier
 * ones were synced. The last record of a batch is padded to the end of its page: a power loss may
 * destroy any page that is being written, and must not reach an earlier batch.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here wraps a whole array.
final class LogFormat {
  static final int PAGE_BYTES = 4096;

  private static final int CHECKED_HEADER_BYTES = 16;
  static final int HEADER_BYTES = CHECKED_HEADER_BYTES + Integer.BYTES;
  private static final int BATCH_INDEX_BITS = 48;
  private static final byte[] PADDING = new byte[PAGE_BYTES];

  private LogFormat() {}

  /** Returns the records without their padding, which the last checksum covers. */
  static byte[] encodeBatch(List<LogEntry> entries) {
    List<byte[]> encodedEntries = entries.stream().map(V2Encoder.INSTANCE::encode).toList();
    int byteCount = encodedEntries.stream().mapToInt(entry -> HEADER_BYTES + entry.length).sum();
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    for (byte[] entry : encodedEntries) {
      int start = buffer.position();
      int bodyStart = start + HEADER_BYTES;
      int paddingLength =
          bodyStart + entry.length == byteCount ? alignToPage(byteCount) - byteCount : 0;
      int bodyLength = entry.length + paddingLength;
      buffer.put(bodyStart, entry);
      buffer.putInt(bodyLength);
      CRC32C checksum = new CRC32C();
      checksum.update(entry);
      checksum.update(PADDING, 0, paddingLength);
      buffer.putInt((int) checksum.getValue());
      buffer.putLong(
          ((long) paddingLength << BATCH_INDEX_BITS) | entries.getFirst().getId().getIndex());
      buffer.putInt(DurableFiles.computeChecksum(buffer.array(), start, CHECKED_HEADER_BYTES));
      buffer.position(bodyStart + entry.length);
    }
    return buffer.array();
  }

  static byte[] addPadding(byte[] records) {
    return Arrays.copyOf(records, alignToPage(records.length));
  }

  static int alignToPage(int offset) {
    return Math.ceilDiv(offset, PAGE_BYTES) * PAGE_BYTES;
  }

  static boolean isHeaderValid(ByteBuffer content, int offset) {
    return offset + HEADER_BYTES <= content.limit()
        && content.getInt(offset) > 0
        && content.getInt(offset + CHECKED_HEADER_BYTES)
            == DurableFiles.computeChecksum(content.array(), offset, CHECKED_HEADER_BYTES);
  }

  /** Returns the end of the record whose valid header is at {@code offset}, or of the content. */
  static int getEndOffset(ByteBuffer content, int offset) {
    return (int) Math.min((long) offset + HEADER_BYTES + content.getInt(offset), content.limit());
  }

  static long getBatchIndex(ByteBuffer content, int offset) {
    return content.getLong(offset + 8) & ((1L << BATCH_INDEX_BITS) - 1);
  }

  /** Returns null unless an intact record starts at {@code offset}. */
  static @Nullable LogEntry decodeEntry(ByteBuffer content, int offset) {
    if (!isHeaderValid(content, offset)) {
      return null;
    }
    int start = offset + HEADER_BYTES;
    int length = content.getInt(offset);
    if (length > content.limit() - start
        || content.getInt(offset + 4)
            != DurableFiles.computeChecksum(content.array(), start, length)) {
      return null;
    }
    int paddingLength = content.getShort(offset + 8);
    return V2Decoder.INSTANCE.decode(
        Arrays.copyOfRange(content.array(), start, start + length - paddingLength));
  }
}
