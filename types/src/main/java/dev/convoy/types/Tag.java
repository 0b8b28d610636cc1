package dev.convoy.types;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which {@code RecordCodec} encodes a record or an enum constant, in place of its
 * simple name. Every stored or transmitted type has one, which never changes, so the type can be
 * renamed.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  String value();
}
