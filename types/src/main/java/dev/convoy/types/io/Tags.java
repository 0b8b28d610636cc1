package dev.convoy.types.io;

import dev.convoy.types.Tag;
import java.lang.reflect.AnnotatedElement;

/** Resolves the {@link Tag} of records and enum constants. */
public final class Tags {
  private Tags() {}

  public static String getTag(Class<?> type) {
    return getTag(type, type.getSimpleName());
  }

  public static String getTag(Enum<?> constant) {
    try {
      return getTag(constant.getDeclaringClass().getField(constant.name()), constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalArgumentException("enum constant " + constant + " has no field", e);
    }
  }

  private static String getTag(AnnotatedElement element, String simpleName) {
    Tag tag = element.getAnnotation(Tag.class);
    return tag == null ? simpleName : tag.value();
  }
}
