package dev.convoy.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The boxed value of a jsonb: a view of an encoded document, or of a part of one. The encoding is a
 * stored format.
 *
 * <p>The first byte has the {@link Kind} in its low 4 bits, and a container's offset width (1, 2 or
 * 4 bytes) in its high 4 bits. A scalar continues with its unquoted text. A container continues
 * with its slot count, the end offset of each slot, and the slots. The slots of an object are its
 * keys, ordered by length and then by bytes, followed by their values.
 *
 * <p>{@link #equals} compares encodings. {@link #compareTo} is the SQL order, in which 1.0 equals
 * 1.
 */
public final class Jsonb implements Comparable<Jsonb> {
  /** In sort order. The ordinals are stored. */
  public enum Kind {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT;

    /** Returns the result of jsonb_typeof. */
    public String getTypeName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean isScalar() {
      return this != ARRAY && this != OBJECT;
    }
  }

  /** The most levels of an input or of a new document. Release 0.3.0 could store deeper ones. */
  public static final int MAX_DEPTH = 10_000;

  /** The order of the keys of an object. */
  private static final Comparator<byte[]> KEY_ORDER =
      Comparator.<byte[]>comparingInt(key -> key.length).thenComparing(Arrays::compareUnsigned);

  private static final long ELEMENT_COPY_BYTES = 32;
  // Includes the sorted map of createObject.
  private static final long MEMBER_COPY_BYTES = 192;

  private static final Kind[] KINDS = Kind.values();
  public static final Jsonb NULL = createScalar(Kind.NULL, "null");

  private final byte[] bytes;
  private final int start;
  private final int end;

  public Jsonb(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Jsonb(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
  }

  /** The {@code text} of a number must be the output form of a numeric. */
  public static Jsonb createScalar(Kind kind, String text) {
    return new Jsonb(Bytes.concat(new byte[] {(byte) kind.ordinal()}, text.getBytes(UTF_8)));
  }

  public static Jsonb createArray(List<Jsonb> elements) {
    return createContainer(Kind.ARRAY, elements);
  }

  public static Jsonb createObject(Map<String, Jsonb> members) {
    Map<byte[], Jsonb> sorted = new TreeMap<>(KEY_ORDER);
    members.forEach((key, value) -> sorted.put(key.getBytes(UTF_8), value));
    List<Jsonb> slots = new ArrayList<>(2 * sorted.size());
    sorted.keySet().forEach(key -> slots.add(new Jsonb(key)));
    slots.addAll(sorted.values());
    return createContainer(Kind.OBJECT, slots);
  }

  private static Jsonb createContainer(Kind kind, List<Jsonb> slots) {
    long slotBytes = 0;
    for (Jsonb slot : slots) {
      slotBytes += slot.getByteCount();
    }
    int width = chooseOffsetWidth(slotBytes, slots.size());
    int dataStart = getHeaderBytes(width, slots.size());
    ValueMemory.checkAllocation(dataStart + slotBytes);
    byte[] output = new byte[dataStart + (int) slotBytes];
    writeHeaderStart(output, 0, kind, width, slots.size());
    int offset = 0;
    for (int index = 0; index < slots.size(); index++) {
      Jsonb slot = slots.get(index);
      System.arraycopy(slot.bytes, slot.start, output, dataStart + offset, slot.getByteCount());
      offset += slot.getByteCount();
      writeSlotEnd(output, 0, width, index, offset);
    }
    return new Jsonb(output);
  }

  /** Raises 54000 for a container that is too large. */
  static void checkSlotBytes(long slotBytes) {
    if (slotBytes >= 1 << 28) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "total size of jsonb elements exceeds the maximum of 268435455 bytes");
    }
  }

  static int chooseOffsetWidth(long slotBytes, int slotCount) {
    checkSlotBytes(slotBytes);
    long maximum = Math.max(slotBytes, slotCount);
    return maximum <= 0xFF ? 1 : maximum <= 0xFFFF ? 2 : 4;
  }

  /** As {@link #KEY_ORDER}, for two ranges of {@code bytes}. */
  static int compareKeys(byte[] bytes, int leftStart, int leftEnd, int rightStart, int rightEnd) {
    int order = Integer.compare(leftEnd - leftStart, rightEnd - rightStart);
    return order != 0
        ? order
        : Arrays.compareUnsigned(bytes, leftStart, leftEnd, bytes, rightStart, rightEnd);
  }

  static int getHeaderBytes(int width, int slotCount) {
    return 1 + width * (1 + slotCount);
  }

  static void writeHeaderStart(byte[] output, int start, Kind kind, int width, int slotCount) {
    output[start] = (byte) (kind.ordinal() | (width << 4));
    writeUnsigned(output, start + 1, width, slotCount);
  }

  static void writeSlotEnd(byte[] output, int start, int width, int index, int endOffset) {
    writeUnsigned(output, start + getHeaderBytes(width, index), width, endOffset);
  }

  private static void writeUnsigned(byte[] output, int position, int width, int value) {
    for (int i = 0; i < width; i++) {
      output[position + i] = (byte) (value >>> (Byte.SIZE * i));
    }
  }

  private static int readUnsigned(byte[] bytes, int position, int width) {
    int value = bytes[position] & 0xFF;
    if (width == 1) {
      return value;
    }
    value |= (bytes[position + 1] & 0xFF) << 8;
    return width == 2
        ? value
        : value | ((bytes[position + 2] & 0xFF) << 16) | (bytes[position + 3] << 24);
  }

  /** Returns the kind of the value that is encoded at {@code start}. */
  public static Kind readKind(byte[] bytes, int start) {
    return KINDS[bytes[start] & 0xF];
  }

  private static int readSlotCount(byte[] bytes, int start) {
    return readUnsigned(bytes, start + 1, bytes[start] >> 4);
  }

  /** Returns the range of a slot: its start in the high 32 bits, and its end in the low 32 bits. */
  private static long readSlotRange(byte[] bytes, int start, int index) {
    int width = bytes[start] >> 4;
    int dataStart = start + 1 + width * (1 + readUnsigned(bytes, start + 1, width));
    int position = start + 1 + width * index;
    int slotStart = dataStart + (index == 0 ? 0 : readUnsigned(bytes, position, width));
    return ((long) slotStart << 32) | (dataStart + readUnsigned(bytes, position + width, width));
  }

  /**
   * Returns the {@linkplain #readSlotRange range} of the value of {@code key} in the object at
   * {@code start}, or -1.
   */
  public static long findMemberRange(byte[] bytes, int start, byte[] key) {
    int count = readKind(bytes, start) == Kind.OBJECT ? readSlotCount(bytes, start) / 2 : 0;
    int low = 0;
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long range = readSlotRange(bytes, start, middle);
      int keyStart = (int) (range >>> 32);
      int order = (int) range - keyStart - key.length;
      for (int i = 0; order == 0 && i < key.length; i++) {
        order = (bytes[keyStart + i] & 0xFF) - (key[i] & 0xFF);
      }
      if (order == 0) {
        return readSlotRange(bytes, start, count + middle);
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** As {@link #findMemberRange}, for an array. A negative {@code index} counts from the end. */
  public static long findElementRange(byte[] bytes, int start, long index) {
    int count = readKind(bytes, start) == Kind.ARRAY ? readSlotCount(bytes, start) : 0;
    return index < -count || index >= count
        ? -1
        : readSlotRange(bytes, start, (int) (index < 0 ? index + count : index));
  }

  public byte[] getBuffer() {
    return bytes;
  }

  public int getOffset() {
    return start;
  }

  public int getByteCount() {
    return end - start;
  }

  public Kind getKind() {
    return readKind(bytes, start);
  }

  /** Returns the unquoted text of a scalar. */
  public String getText() {
    return new String(bytes, start + 1, end - start - 1, UTF_8);
  }

  /** Returns the number of elements or members; 0 for a scalar. */
  public int getChildCount() {
    return getKind().isScalar()
        ? 0
        : readSlotCount(bytes, start) / (getKind() == Kind.OBJECT ? 2 : 1);
  }

  /** Returns an element of an array, or the value of a member of an object. */
  public Jsonb getChild(int index) {
    return getSlot(getKind() == Kind.OBJECT ? getChildCount() + index : index);
  }

  public String getKey(int index) {
    Jsonb key = getSlot(index);
    return new String(bytes, key.start, key.getByteCount(), UTF_8);
  }

  /** Returns a mutable list of the elements or member values, which it adds to {@code memory}. */
  public List<Jsonb> copyChildren(WorkingMemory memory) {
    memory.addBytes(ELEMENT_COPY_BYTES * getChildCount());
    List<Jsonb> children = new ArrayList<>(getChildCount() + 1);
    for (int index = 0; index < getChildCount(); index++) {
      children.add(getChild(index));
    }
    return children;
  }

  /** As {@link #copyChildren}, a map of the members of an object in key order. */
  public Map<String, Jsonb> copyMembers(WorkingMemory memory) {
    memory.addBytes(MEMBER_COPY_BYTES * getChildCount());
    Map<String, Jsonb> members = new LinkedHashMap<>();
    for (int index = 0; index < getChildCount(); index++) {
      members.put(getKey(index), getChild(index));
    }
    return members;
  }

  public @Nullable Jsonb findMember(String key) {
    long range = findMemberRange(bytes, start, key.getBytes(UTF_8));
    return range < 0 ? null : sliceRange(range);
  }

  /** Returns the value at a {@code range} of this value's buffer. */
  public Jsonb sliceRange(long range) {
    return new Jsonb(bytes, (int) (range >>> 32), (int) range);
  }

  private Jsonb getSlot(int index) {
    return sliceRange(readSlotRange(bytes, start, index));
  }

  @Override
  public int compareTo(Jsonb other) {
    // At the top level only, PostgreSQL sorts an empty array before every scalar.
    return isEmptyArray() || other.isEmptyArray()
        ? Boolean.compare(other.isEmptyArray(), isEmptyArray())
        : compareNested(other);
  }

  private boolean isEmptyArray() {
    return getKind() == Kind.ARRAY && getChildCount() == 0;
  }

  private int compareNested(Jsonb other) {
    int order = compareShallow(other);
    if (order != 0 || getKind().isScalar()) {
      return order;
    }
    // Up to the first difference, both documents have the same structure.
    JsonbCursor left = new JsonbCursor(this);
    JsonbCursor right = new JsonbCursor(other);
    while (order == 0 && left.advance() && right.advance()) {
      if (left.isMemberStart()) {
        int index = left.getChildIndex();
        order = left.getParent().getSlot(index).compareBytes(right.getParent().getSlot(index));
      }
      order = order != 0 ? order : left.getValue().compareShallow(right.getValue());
    }
    return order;
  }

  /** Compares two scalars, or else the kinds and the numbers of children. */
  private int compareShallow(Jsonb other) {
    Kind kind = getKind();
    if (kind != other.getKind()) {
      return kind.compareTo(other.getKind());
    }
    if (!kind.isScalar()) {
      return Integer.compare(getChildCount(), other.getChildCount());
    }
    int order = compareBytes(other);
    return order != 0 && kind == Kind.NUMBER
        ? new BigDecimal(getText()).compareTo(new BigDecimal(other.getText()))
        : order;
  }

  /** Returns this document, or raises 54001 if it has more than {@link #MAX_DEPTH} levels. */
  public Jsonb requireDepth() {
    if (isDeeperThan(MAX_DEPTH)) {
      throw createDepthError(null);
    }
    return this;
  }

  /** Returns whether more than {@code maxDepth} containers are nested. */
  public boolean isDeeperThan(int maxDepth) {
    // Each level takes at least two bytes.
    if (getByteCount() <= 2L * maxDepth) {
      return false;
    }
    JsonbCursor cursor = new JsonbCursor(this);
    do {
      if (cursor.getDepth() + (cursor.getValue().getKind().isScalar() ? 0 : 1) > maxDepth) {
        return true;
      }
    } while (cursor.advance());
    return false;
  }

  public static SqlException createDepthError(@Nullable Throwable cause) {
    return new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "JSON nesting depth exceeds the maximum of " + MAX_DEPTH,
        cause);
  }

  private int compareBytes(Jsonb other) {
    return Arrays.compareUnsigned(bytes, start, end, other.bytes, other.start, other.end);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Jsonb value && compareBytes(value) == 0;
  }

  @Override
  public int hashCode() {
    return ByteBuffer.wrap(bytes, start, end - start).hashCode();
  }

  @Override
  public String toString() {
    return JsonOutput.format(this, false);
  }
}
