package dev.convoy.types.io;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.PrimitiveSink;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes immutable messages from their declared types: records, sealed interfaces of records,
 * enums, List, Set, Map, String, boolean, int, long, double, their wrappers, byte[], int[], long[],
 * and Object for a boxed SQL value. Any reference may be null. Decoding creates only classes that
 * the declared type reaches.
 *
 * <p>Components are encoded by position; enum constants and members of a sealed interface by a hash
 * of their {@link Tag}. Adding a constant or a member therefore keeps stored bytes readable;
 * changing a tag or the components does not, except by {@link Appended}.
 *
 * <p>Each column and constant of an enum has its {@link EnumType}. An encoding has the labels once,
 * and references to them, which every release can decode.
 */
public final class RecordCodec {
  private static final int NULL = 0;
  private static final int INLINE = 1;
  private static final int REFERENCE = 2;

  private static final int EXPANDED_CHUNK_BYTES = 64 << 10;

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private RecordCodec() {}

  /** Encodes a record. It can be decoded as its own class or as any sealed interface above it. */
  public static byte[] encode(Object record) {
    ByteWriter output = new ByteWriter();
    write(record, output);
    return output.toByteArray();
  }

  /** As {@link #encode}, but writes a record instance that occurs several times only once. */
  public static byte[] encodeSharing(Object record) {
    ByteWriter output = new ByteWriter();
    writeRoot(record, new Encoder(output, new IdentityHashMap<>(), null));
    return output.toByteArray();
  }

  /**
   * Returns the size of each of {@code records} as a part of one encoding. It encodes each only
   * when the stream reaches it.
   */
  public static IntStream measureEach(List<?> records) {
    Encoder encoder = new Encoder(new ByteWriter(), null, null);
    return records.stream()
        .mapToInt(
            record -> {
              encoder.output().clear();
              writeRoot(record, encoder);
              return encoder.output().getSize();
            });
  }

  /**
   * Passes the encoding without references to {@code sink}, in bounded memory. The hashes and sizes
   * that decide the result of a log entry are those of this form.
   */
  public static void writeExpanded(Object record, PrimitiveSink sink) {
    writeExpanded(record, (bytes, byteCount) -> sink.putBytes(bytes, 0, byteCount));
  }

  /** Returns the number of bytes that {@link #writeExpanded} passes on. */
  public static long measureExpanded(Object record) {
    LongAdder totalBytes = new LongAdder();
    writeExpanded(record, (_, byteCount) -> totalBytes.add(byteCount));
    return totalBytes.sum();
  }

  private static void writeExpanded(Object record, ObjIntConsumer<byte[]> chunkConsumer) {
    Encoder encoder = new Encoder(new ByteWriter(), null, null);
    encoder.chunkConsumer = chunkConsumer;
    writeRoot(record, encoder);
    chunkConsumer.accept(encoder.output().getBuffer(), encoder.output().getSize());
  }

  public static void write(Object record, ByteWriter output) {
    writeRoot(record, new Encoder(output, null, null));
  }

  /**
   * As {@link #write}, but writes what {@code substitution} returns for each record in {@code
   * record}.
   */
  public static void writeSubstituting(
      Object record, Function<Object, @Nullable Object> substitution, ByteWriter output) {
    writeRoot(record, new Encoder(output, null, substitution));
  }

  /**
   * Returns a deep copy of {@code record} that has what {@code substitution} returns for each
   * record.
   */
  public static <T> T copySubstituting(
      T record, Class<T> type, Function<Object, @Nullable Object> substitution) {
    ByteWriter output = new ByteWriter();
    writeRoot(record, new Encoder(output, new IdentityHashMap<>(), substitution));
    return decode(output.toByteArray(), type);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return read(new ByteReader(bytes), type);
  }

  /**
   * Returns whether {@code bytes} encodes a {@code type}, which has no {@link Appended} component.
   */
  public static boolean isEncodingOf(byte[] bytes, Class<? extends Record> type) {
    ByteReader input = new ByteReader(bytes);
    return input.readByte() == INLINE && input.readInt() == Tags.getTag(type).hashCode();
  }

  public static <T> T read(ByteReader input, Class<T> type) {
    return type.cast(
        requireNonNull(CODECS.get(type).reader().apply(new Decoder(input, new ArrayList<>()))));
  }

  private static void writeRoot(Object value, Encoder encoder) {
    Class<?> type =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    CODECS.get(type).writer().accept(value, encoder);
  }

  /** Numbers the records in the order of their ends, as {@link Decoder#records} does. */
  private static final class Encoder {
    private final ByteWriter output;
    private final @Nullable IdentityHashMap<Object, Integer> indexes;
    private final @Nullable Function<Object, @Nullable Object> substitution;
    private @Nullable Map<EnumType, Integer> enumIndexes;
    // Set for the expanded form, in which it takes the output.
    private @Nullable ObjIntConsumer<byte[]> chunkConsumer;
    private int recordCount;

    Encoder(
        ByteWriter output,
        @Nullable IdentityHashMap<Object, Integer> indexes,
        @Nullable Function<Object, @Nullable Object> substitution) {
      this.output = output;
      this.indexes = indexes;
      this.substitution = substitution;
    }

    ByteWriter output() {
      return output;
    }

    /** Returns the index of an earlier record that {@code value} may refer to. */
    @Nullable Integer findIndex(@Nullable Object value) {
      if (value instanceof EnumType type) {
        return enumIndexes == null ? null : enumIndexes.get(type);
      }
      return indexes == null ? null : indexes.get(value);
    }

    void finishRecord(Object value) {
      int index = recordCount++;
      if (chunkConsumer != null) {
        if (output.getSize() >= EXPANDED_CHUNK_BYTES) {
          chunkConsumer.accept(output.getBuffer(), output.getSize());
          output.clear();
        }
      } else if (value instanceof EnumType type) {
        enumIndexes = enumIndexes == null ? new HashMap<>() : enumIndexes;
        enumIndexes.put(type, index);
      } else if (indexes != null) {
        indexes.put(value, index);
      }
    }
  }

  private record Decoder(ByteReader input, List<Object> records) {}

  private record Codec(
      BiConsumer<@Nullable Object, Encoder> writer, Function<Decoder, @Nullable Object> reader) {}

  private static Codec createCodec(Type type) {
    if (type instanceof ParameterizedType generic) {
      return createNullable(createContainerCodec(generic));
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType == Object.class) {
      return new Codec(
          (value, encoder) -> BoxedValueCodec.write(value, encoder.output()),
          decoder -> BoxedValueCodec.read(decoder.input()));
    }
    if (rawType.isRecord() || rawType.isInterface()) {
      return createRecordCodec(rawType);
    }
    Codec codec = createScalarCodec(MethodType.methodType(rawType).wrap().returnType());
    return rawType.isPrimitive() ? codec : createNullable(codec);
  }

  private static Codec getComponentCodec(RecordComponent component) {
    if (!component.isAnnotationPresent(Interned.class)) {
      return getCodec(component.getGenericType());
    }
    InternedValues values = new InternedValues(component.getType());
    return adapt(
        Object.class,
        (output, value) -> output.writeByteArray(values.encodeValue(value)),
        input -> values.decodeValue(input.readByteArray()));
  }

  /** Defers the lookup of a class, so that recursive types terminate. */
  private static Codec getCodec(Type type) {
    if (type instanceof Class<?> rawType && (rawType.isRecord() || rawType.isInterface())) {
      return new Codec(
          (value, encoder) -> CODECS.get(rawType).writer().accept(value, encoder),
          decoder -> CODECS.get(rawType).reader().apply(decoder));
    }
    return createCodec(type);
  }

  private static Codec createNullable(Codec codec) {
    return new Codec(
        (value, encoder) -> {
          encoder.output().writeBoolean(value != null);
          if (value != null) {
            codec.writer().accept(value, encoder);
          }
        },
        decoder -> decoder.input().readBoolean() ? codec.reader().apply(decoder) : null);
  }

  private static <T> Codec adapt(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    return new Codec(
        (value, encoder) -> writer.accept(encoder.output(), type.cast(value)),
        decoder -> reader.apply(decoder.input()));
  }

  private static Codec createScalarCodec(Class<?> type) {
    if (type == Boolean.class) {
      return adapt(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean);
    }
    if (type == Integer.class) {
      return adapt(
          Integer.class, (output, value) -> output.writeVarLong(value), ByteReader::readVarInt);
    }
    if (type == Long.class) {
      return adapt(Long.class, ByteWriter::writeVarLong, ByteReader::readVarLong);
    }
    if (type == Double.class) {
      return adapt(
          Double.class,
          (output, value) -> output.writeLong(Double.doubleToRawLongBits(value)),
          input -> Double.longBitsToDouble(input.readLong()));
    }
    if (type == String.class) {
      return adapt(String.class, ByteWriter::writeString, ByteReader::readString);
    }
    if (type == byte[].class) {
      return adapt(byte[].class, ByteWriter::writeByteArray, ByteReader::readByteArray);
    }
    if (type == long[].class) {
      return adapt(long[].class, RecordCodec::writeLongs, RecordCodec::readLongs);
    }
    if (type == int[].class) {
      return adapt(
          int[].class,
          (output, values) -> writeLongs(output, Arrays.stream(values).asLongStream().toArray()),
          input -> Arrays.stream(readLongs(input)).mapToInt(Math::toIntExact).toArray());
    }
    if (type.isEnum()) {
      Map<Integer, Object> constants = new HashMap<>();
      int[] tagsByOrdinal = new int[type.getEnumConstants().length];
      for (Enum<?> constant : (Enum<?>[]) type.getEnumConstants()) {
        putByName(constants, Tags.getTag(constant), constant);
        tagsByOrdinal[constant.ordinal()] = Tags.getTag(constant).hashCode();
      }
      return adapt(
          Object.class,
          (output, value) -> output.writeInt(tagsByOrdinal[((Enum<?>) value).ordinal()]),
          input -> getByTag(constants, input.readInt(), type));
    }
    throw new IllegalArgumentException("cannot encode " + type);
  }

  private static void writeLongs(ByteWriter output, long[] values) {
    output.writeVarLong(values.length);
    for (long value : values) {
      output.writeVarLong(value);
    }
  }

  private static long[] readLongs(ByteReader input) {
    long[] values = new long[input.readLength()];
    Arrays.setAll(values, _ -> input.readVarLong());
    return values;
  }

  private static Codec createContainerCodec(ParameterizedType type) {
    Codec first = getCodec(type.getActualTypeArguments()[0]);
    if (type.getRawType() == Map.class) {
      Codec second = getCodec(type.getActualTypeArguments()[1]);
      return new Codec(
          (value, encoder) -> {
            Map<?, ?> map = (Map<?, ?>) requireNonNull(value);
            encoder.output().writeVarLong(map.size());
            map.forEach(
                (key, entry) -> {
                  first.writer().accept(key, encoder);
                  second.writer().accept(entry, encoder);
                });
          },
          decoder -> {
            Map<Object, Object> map = new LinkedHashMap<>();
            for (int remaining = decoder.input().readLength(); remaining > 0; remaining--) {
              map.put(first.reader().apply(decoder), second.reader().apply(decoder));
            }
            return map;
          });
    }
    boolean isSet = type.getRawType() == Set.class;
    if (!isSet && type.getRawType() != List.class) {
      throw new IllegalArgumentException("cannot encode " + type);
    }
    return new Codec(
        (value, encoder) -> {
          Collection<?> elements = (Collection<?>) requireNonNull(value);
          encoder.output().writeVarLong(elements.size());
          elements.forEach(element -> first.writer().accept(element, encoder));
        },
        decoder -> {
          int count = decoder.input().readLength();
          Collection<Object> elements = isSet ? new LinkedHashSet<>() : new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            elements.add(first.reader().apply(decoder));
          }
          return elements;
        });
  }

  private static Codec createRecordCodec(Class<?> declaredType) {
    Map<Class<?>, RecordLayout> layouts = new HashMap<>();
    collectLayouts(declaredType, layouts);
    Map<Integer, RecordLayout> layoutsByTag = new HashMap<>();
    layouts.values().forEach(layout -> layout.registerTags(layoutsByTag));
    return new Codec(
        (original, encoder) -> {
          Function<Object, @Nullable Object> substitution = encoder.substitution;
          Object value =
              substitution == null || original == null ? original : substitution.apply(original);
          Integer index = encoder.findIndex(value);
          if (value == null) {
            encoder.output().writeByte(NULL);
          } else if (index != null) {
            encoder.output().writeByte(REFERENCE);
            encoder.output().writeVarLong(index);
          } else {
            encoder.output().writeByte(INLINE);
            requireNonNull(layouts.get(value.getClass())).write(value, encoder);
            encoder.finishRecord(value);
          }
        },
        decoder ->
            switch (decoder.input().readByte()) {
              case NULL -> null;
              case REFERENCE ->
                  declaredType.cast(decoder.records().get(decoder.input().readVarInt()));
              default ->
                  getByTag(layoutsByTag, decoder.input().readInt(), declaredType).read(decoder);
            });
  }

  private static void collectLayouts(Class<?> type, Map<Class<?>, RecordLayout> layouts) {
    if (type.isRecord()) {
      layouts.put(type, new RecordLayout(type, type.getRecordComponents()));
    } else if (type.isSealed()) {
      for (Class<?> member : type.getPermittedSubclasses()) {
        collectLayouts(member, layouts);
      }
    } else {
      throw new IllegalArgumentException(
          "cannot encode " + type + ": expected a record or a sealed interface");
    }
  }

  private static <T> void putByName(Map<Integer, T> members, String name, T member) {
    if (members.put(name.hashCode(), member) != null) {
      throw new IllegalArgumentException("two members have the tag of " + name);
    }
  }

  private static <T> T getByTag(Map<Integer, T> members, int tag, Class<?> type) {
    T member = members.get(tag);
    if (member == null) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "tag " + tag + " is not a member of " + type.getSimpleName());
    }
    return member;
  }

  private static final class RecordLayout {
    private final String name;
    // The layout without the appended component, if this one has it.
    private final @Nullable RecordLayout shortLayout;
    private final Constructor<?> constructor;
    private final Method[] accessors;
    private final Codec[] codecs;

    RecordLayout(Class<?> type, RecordComponent[] components) {
      boolean hasAppended =
          components.length > 0
              && components[components.length - 1].isAnnotationPresent(Appended.class);
      name = Tags.getTag(type) + (hasAppended ? "+" + components.length : "");
      shortLayout =
          hasAppended
              ? new RecordLayout(type, Arrays.copyOf(components, components.length - 1))
              : null;
      accessors =
          Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
      codecs = Arrays.stream(components).map(RecordCodec::getComponentCodec).toArray(Codec[]::new);
      try {
        constructor =
            type.getDeclaredConstructor(
                Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
      } catch (NoSuchMethodException e) {
        throw new IllegalArgumentException("no canonical constructor in " + type, e);
      }
      constructor.setAccessible(true);
      Method.setAccessible(accessors, true);
    }

    void registerTags(Map<Integer, RecordLayout> layoutsByTag) {
      putByName(layoutsByTag, name, this);
      if (shortLayout != null) {
        shortLayout.registerTags(layoutsByTag);
      }
    }

    void write(Object value, Encoder encoder) {
      try {
        if (shortLayout != null && accessors[accessors.length - 1].invoke(value) == null) {
          shortLayout.write(value, encoder);
          return;
        }
        encoder.output().writeInt(name.hashCode());
        for (int i = 0; i < codecs.length; i++) {
          codecs[i].writer().accept(accessors[i].invoke(value), encoder);
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot encode " + value.getClass(), e);
      }
    }

    Object read(Decoder decoder) {
      @Nullable Object[] arguments = new Object[constructor.getParameterCount()];
      for (int i = 0; i < codecs.length; i++) {
        arguments[i] = codecs[i].reader().apply(decoder);
      }
      try {
        Object value = constructor.newInstance(arguments);
        decoder.records().add(value);
        return value;
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot decode " + constructor.getDeclaringClass(), e);
      }
    }
  }
}
