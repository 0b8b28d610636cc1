/**
 * The immutable syntax tree. Identifiers are already folded to lower case or unquoted. No name is
 * resolved.
 */
package dev.convoy.parser.syntax;
