package dev.convoy.parser.syntax;

import dev.convoy.types.IdentityKind;
import java.util.List;

/** {@code GENERATED ... AS IDENTITY}. */
public record IdentityDefinition(IdentityKind kind, List<SequenceOption> options) {
  public static final IdentityDefinition NONE =
      new IdentityDefinition(IdentityKind.NONE, List.of());
}
