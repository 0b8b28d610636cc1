package dev.convoy.optimizer.binder;

/**
 * Decides the meaning of a new function or domain check where release 0.3.0 differs from
 * PostgreSQL. A stored definition keeps the meaning that it was created with.
 *
 * @param keepsArgumentCollation whether a body after RETURN takes the collation of its arguments,
 *     and VALUE that of its domain, as in release 0.3.0
 * @param isRestoring whether the primary key of a new table may have a name that is in use, as it
 *     has in a backup if a later relation has taken that name, and whether a function must state
 *     that its only output column is a scalar
 */
public record DefinitionRules(boolean keepsArgumentCollation, boolean isRestoring) {
  public static final DefinitionRules DEFAULT = new DefinitionRules(false, false);
}
