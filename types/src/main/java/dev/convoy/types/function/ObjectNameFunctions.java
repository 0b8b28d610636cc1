package dev.convoy.types.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The conversions between an OID alias and its names. The last argument of each is an encoded
 * {@link ObjectDirectory}.
 */
public final class ObjectNameFunctions {
  /** A conversion. INPUT and OUTPUT also apply to each element of an array. */
  public enum Conversion {
    INPUT,
    OUTPUT,
    /** As INPUT, but gives NULL for an unknown name. */
    LOOKUP;

    public String getFunctionName(TypeKind kind) {
      return Ascii.toLowerCase("convoy_" + kind + "_" + this);
    }
  }

  private ObjectNameFunctions() {}

  static void register(FunctionTable table) {
    Arrays.stream(TypeKind.values())
        .filter(TypeKind::isOidAlias)
        .forEach(kind -> registerAlias(table, kind));
  }

  private static void registerAlias(FunctionTable table, TypeKind kind) {
    SqlType alias = SqlType.of(kind);
    for (SqlType type : List.of(alias, SqlType.createArray(alias))) {
      SqlType textType = type.withScalarType(SqlType.TEXT);
      define(table, Conversion.INPUT, kind, textType, type, ObjectDirectory::parseNames)
          .markFailing();
      define(table, Conversion.OUTPUT, kind, type, textType, ObjectDirectory::formatNames);
    }
    define(
            table,
            Conversion.LOOKUP,
            kind,
            SqlType.TEXT,
            alias,
            (directory, name) -> directory.findOid((String) name))
        .markFailing();
  }

  private static Overload define(
      FunctionTable table,
      Conversion conversion,
      TypeKind kind,
      SqlType source,
      SqlType target,
      BiFunction<ObjectDirectory, Object, @Nullable Object> body) {
    return table.define(
        conversion.getFunctionName(kind),
        target,
        List.of(source, SqlType.TEXT),
        call ->
            body.apply(
                call.getCompiled(
                    call.getText(1),
                    ObjectDirectory.class,
                    encoding -> ObjectDirectory.decode(kind, encoding)),
                requireNonNull(call.getValue(0))));
  }
}
