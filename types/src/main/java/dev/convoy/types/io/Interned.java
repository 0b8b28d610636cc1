package dev.convoy.types.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component whose value many messages repeat. {@link RecordCodec} stores it as a
 * byte array, and caches both conversions. The value must be deeply immutable.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Interned {}
