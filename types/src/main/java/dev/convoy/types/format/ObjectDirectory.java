package dev.convoy.types.format;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The OIDs and names of the objects that one OID alias denotes. A plan that converts between them
 * holds the {@linkplain #encode encoded} directory as a constant, so that it gives the same result
 * on every node, and a cached result cannot outlive a rename.
 */
public final class ObjectDirectory {
  /** Built-in objects have lower OIDs. */
  public static final long FIRST_USER_OID = 16_384;

  private static final SqlType TEXT_ARRAY = SqlType.createArray(SqlType.TEXT);
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");
  private static final long AMBIGUOUS = -1;

  /**
   * A name of an object. Of several entries with one OID, the last gives its text.
   *
   * @param text the output form of its OID
   * @param key its qualified name, in the form of {@link ObjectKeys}
   * @param shortKey its unqualified name if that denotes it, else {@code key}
   */
  public record Entry(long oid, String text, String key, String shortKey) {}

  private final TypeKind kind;
  private final Map<Long, String> textsByOid = new HashMap<>();
  private final Map<String, Long> oidsByKey = new HashMap<>();
  private final Supplier<String> encoding;

  public ObjectDirectory(TypeKind kind, List<Entry> entries) {
    this.kind = kind;
    List<String> fields = new ArrayList<>();
    for (Entry entry : entries) {
      textsByOid.put(entry.oid(), entry.text());
      for (String key : List.of(entry.key(), entry.shortKey())) {
        oidsByKey.merge(
            key, entry.oid(), (first, second) -> first.equals(second) ? first : AMBIGUOUS);
      }
      Collections.addAll(
          fields, Long.toString(entry.oid()), entry.text(), entry.key(), entry.shortKey());
    }
    encoding =
        Suppliers.memoize(() -> ArrayText.format(TEXT_ARRAY, fields, EvaluationContext.DEFAULT));
  }

  public String encode() {
    return encoding.get();
  }

  public static ObjectDirectory decode(TypeKind kind, String encoding) {
    List<String> fields =
        ArrayText.parse(SqlType.TEXT, encoding, EvaluationContext.DEFAULT).stream()
            .map(String::valueOf)
            .toList();
    return new ObjectDirectory(
        kind,
        Lists.partition(fields, 4).stream()
            .filter(entry -> entry.size() == 4)
            .map(
                entry ->
                    new Entry(
                        TextFormat.parseOid(entry.get(0)),
                        entry.get(1),
                        entry.get(2),
                        entry.get(3)))
            .toList());
  }

  /** Returns the text of an OID, or of each one in an array. An unknown OID gives its number. */
  public Object formatNames(Object oids) {
    return mapElements(
        oids, oid -> oid.equals(0L) ? "-" : textsByOid.getOrDefault((Long) oid, oid.toString()));
  }

  /** Returns the OID for a name or a number, or for each one in an array. */
  public Object parseNames(Object names) {
    return mapElements(names, name -> parseName((String) name));
  }

  /** Returns the OID of the only object that {@code name} denotes, or null. */
  public @Nullable Long findOid(String name) {
    Long oid = findEntry(name);
    return oid == null || oid == AMBIGUOUS ? null : oid;
  }

  /** A stored name may exceed the length to which identifiers are truncated. */
  private @Nullable Long findEntry(String name) {
    Long oid = oidsByKey.get(ObjectKeys.parseKey(kind, name, UnaryOperator.identity()));
    return oid != null
        ? oid
        : oidsByKey.get(ObjectKeys.parseKey(kind, name, Strings::truncateName));
  }

  private long parseName(String name) {
    if (name.equals("-")) {
      return 0;
    }
    if (NUMBER.matcher(name).matches()) {
      return TextFormat.parseOid(name);
    }
    Long oid = findEntry(name);
    if (oid == null) {
      throw createUndefinedObject(name);
    }
    if (oid == AMBIGUOUS) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + name + "\"");
    }
    return oid;
  }

  private SqlException createUndefinedObject(String name) {
    return ErrorDetail.UndefinedName.createError(
        switch (kind) {
          case REGCLASS -> ErrorDetail.ObjectKind.RELATION;
          case REGNAMESPACE -> ErrorDetail.ObjectKind.SCHEMA;
          case REGTYPE -> ErrorDetail.ObjectKind.TYPE;
          case REGROLE -> ErrorDetail.ObjectKind.ROLE;
          default -> ErrorDetail.ObjectKind.FUNCTION;
        },
        name.replace("\"", ""));
  }

  /** Converts {@code value}, or if it is an array each element that is not NULL. */
  public static Object mapElements(Object value, UnaryOperator<Object> conversion) {
    return value instanceof List<?> elements
        ? elements.stream()
            .map(element -> element == null ? null : conversion.apply(element))
            .toList()
        : conversion.apply(value);
  }
}
