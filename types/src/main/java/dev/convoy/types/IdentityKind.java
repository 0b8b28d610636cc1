package dev.convoy.types;

/** Whether a column is {@code GENERATED ... AS IDENTITY}, and in which form. */
@Tag("IdentityKind")
public enum IdentityKind {
  NONE,
  BY_DEFAULT,
  ALWAYS
}
