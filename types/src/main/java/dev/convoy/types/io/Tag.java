package dev.convoy.types.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which {@link RecordCodec} encodes a record or an enum constant, in place of its
 * simple name. To rename a stored or transmitted one, give it its previous name as its tag.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  String value();
}
