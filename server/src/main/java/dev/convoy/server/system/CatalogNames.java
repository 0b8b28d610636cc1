package dev.convoy.server.system;

import static dev.convoy.types.function.StringFunctions.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.Snapshot;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.system.TypeTables.CatalogType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import dev.convoy.types.format.ObjectDirectory.Entry;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.format.ObjectNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The names of the objects of one snapshot. A directory is computed when it is first used. */
final class CatalogNames implements ObjectNames {
  /** The types that pg_type lacks. Catalog queries compare the type of a column with them. */
  private static final ResourceRows UNIMPLEMENTED_TYPES =
      ResourceRows.readResource("unimplemented_types");

  private final Snapshot snapshot;
  private final String temporarySchema;
  private final Supplier<List<String>> searchedSchemas;
  private final Supplier<Set<String>> longNames;
  private final Map<TypeKind, ObjectDirectory> directories = new ConcurrentHashMap<>();

  /** The name of an object that belongs to a schema. */
  private record ObjectName(long oid, CatalogSchema schema, String name) {}

  CatalogNames(Snapshot snapshot, String temporarySchema, Supplier<List<String>> searchedSchemas) {
    this.snapshot = snapshot;
    this.temporarySchema = temporarySchema;
    this.searchedSchemas = searchedSchemas;
    longNames = Suppliers.memoize(() -> StoredNames.listLongNames(snapshot));
  }

  @Override
  public boolean containsLongName(String name) {
    return longNames.get().contains(name);
  }

  @Override
  public ObjectDirectory getDirectory(TypeKind kind) {
    return directories.computeIfAbsent(kind, _ -> new ObjectDirectory(kind, listEntries(kind)));
  }

  private List<Entry> listEntries(TypeKind kind) {
    return switch (kind) {
      case REGCLASS -> listRelationEntries();
      case REGTYPE -> listTypeEntries(listRelations());
      case REGNAMESPACE ->
          CatalogSchema.mapAll(snapshot).values().stream()
              .map(schema -> createGlobalEntry(schema.oid(), schema.name()))
              .toList();
      case REGROLE ->
          AccessTables.getRoleOids(AccessCatalog.of(snapshot)).entrySet().stream()
              .map(role -> createGlobalEntry(role.getValue(), role.getKey()))
              .toList();
      case REGPROC -> listFunctionEntries();
      case REGPROCEDURE -> listSignatureEntries();
      default -> throw new IllegalArgumentException("not an OID alias: " + kind);
    };
  }

  private List<CatalogRelation> listRelations() {
    return CatalogRelation.listAll(
        new SystemCatalog(snapshot.getCatalog(), temporarySchema), snapshot);
  }

  /** A table or view that has taken the name of a primary key hides its index. */
  private List<Entry> listRelationEntries() {
    return createEntries(
        listRelations().stream()
            .sorted(Comparator.comparing(relation -> relation instanceof CatalogRelation.Index))
            .map(relation -> new ObjectName(relation.oid(), relation.schema(), relation.name()))
            .toList());
  }

  /** An array type has two entries, for its own name and for its element's with brackets. */
  private List<Entry> listTypeEntries(List<CatalogRelation> relations) {
    List<CatalogType> types = new ArrayList<>(TypeTables.listTypes(snapshot, relations));
    UNIMPLEMENTED_TYPES
        .rows()
        .forEach(row -> types.add(new CatalogType(CatalogSchema.PG_CATALOG, row)));
    Map<Long, Entry> entriesByOid =
        Maps.uniqueIndex(
            createEntries(
                types.stream()
                    .map(type -> new ObjectName(type.row().getOid(), type.schema(), type.getName()))
                    .toList()),
            Entry::oid);
    List<Entry> entries = new ArrayList<>();
    List<Entry> arrayEntries = new ArrayList<>();
    for (CatalogType type : types) {
      Entry entry = requireNonNull(entriesByOid.get(type.row().getOid()));
      String text =
          type.schema().equals(CatalogSchema.PG_CATALOG)
              ? type.row().getText("typsqlname")
              : entry.text();
      entries.add(new Entry(entry.oid(), text, entry.key(), entry.shortKey()));
      if (type.row().getValue("typarray") instanceof Long arrayOid && arrayOid != 0) {
        arrayEntries.add(
            new Entry(arrayOid, text + "[]", entry.key() + "[]", entry.shortKey() + "[]"));
      }
    }
    entries.addAll(arrayEntries);
    return entries;
  }

  /** As in PostgreSQL, an overloaded name is printed with its schema. */
  private List<Entry> listFunctionEntries() {
    List<String> schemas = searchedSchemas.get();
    List<ObjectName> functions =
        TypeTables.listFunctions(snapshot).stream().map(CatalogNames::getFunctionName).toList();
    Multiset<String> names =
        functions.stream().map(ObjectName::name).collect(ImmutableMultiset.toImmutableMultiset());
    return functions.stream()
        .map(
            name -> {
              boolean isVisible = schemas.contains(name.schema().name());
              return createEntry(name, isVisible, isVisible && names.count(name.name()) == 1);
            })
        .toList();
  }

  private List<Entry> listSignatureEntries() {
    Map<Object, Entry> types = new HashMap<>();
    listTypeEntries(List.of()).forEach(type -> types.put(type.oid(), type));
    List<Entry> entries = new ArrayList<>();
    List<String> schemas = searchedSchemas.get();
    for (TypeTables.CatalogFunction function : TypeTables.listFunctions(snapshot)) {
      boolean isVisible = schemas.contains(function.schema().name());
      Entry entry = createEntry(getFunctionName(function), isVisible, isVisible);
      StringJoiner texts = new StringJoiner(",", "(", ")");
      StringJoiner keys = new StringJoiner(",", "(", ")");
      StringJoiner qualifiedKeys = new StringJoiner(",", "(", ")");
      for (Object typeOid : (List<?>) function.row().getValue("proargtypes")) {
        Entry type = requireNonNull(types.get(typeOid));
        texts.add(type.text());
        keys.add(type.shortKey());
        qualifiedKeys.add(
            type.oid() < ObjectDirectory.FIRST_USER_OID ? type.shortKey() : type.key());
      }
      Stream.of(qualifiedKeys.toString(), keys.toString())
          .distinct()
          .forEach(
              suffix ->
                  entries.add(
                      new Entry(
                          entry.oid(),
                          entry.text() + texts,
                          entry.key() + suffix,
                          entry.shortKey() + suffix)));
    }
    return entries;
  }

  /** Of the objects with one name, the first in the first searched schema is visible. */
  private List<Entry> createEntries(List<ObjectName> objects) {
    Map<String, ObjectName> visibleObjects = new HashMap<>();
    for (String schema : searchedSchemas.get()) {
      objects.stream()
          .filter(object -> object.schema().name().equals(schema))
          .forEachOrdered(object -> visibleObjects.putIfAbsent(object.name(), object));
    }
    Set<String> usedKeys = new HashSet<>();
    List<Entry> entries = new ArrayList<>();
    for (ObjectName object : objects) {
      boolean isVisible = object.equals(visibleObjects.get(object.name()));
      Entry entry = createEntry(object, isVisible, isVisible);
      // No name has a key with a leading period.
      String unusedKey = "." + entry.key();
      entries.add(
          usedKeys.add(entry.key())
              ? entry
              : new Entry(entry.oid(), entry.text(), unusedKey, unusedKey));
    }
    return entries;
  }

  private static ObjectName getFunctionName(TypeTables.CatalogFunction function) {
    return new ObjectName(
        function.row().getOid(), function.schema(), function.row().getText("proname"));
  }

  private static Entry createEntry(ObjectName object, boolean isVisible, boolean omitsSchema) {
    String schema = object.schema().name();
    String key = ObjectKeys.createKey(List.of(schema, object.name()));
    return new Entry(
        object.oid(),
        (omitsSchema ? "" : quoteIdentifier(schema) + ".") + quoteIdentifier(object.name()),
        key,
        isVisible ? ObjectKeys.createKey(List.of(object.name())) : key);
  }

  private static Entry createGlobalEntry(long oid, String name) {
    String key = ObjectKeys.createKey(List.of(name));
    return new Entry(oid, quoteIdentifier(name), key, key);
  }
}
