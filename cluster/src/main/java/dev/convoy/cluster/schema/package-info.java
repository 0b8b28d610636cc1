/**
 * The catalog, and the changes that a transaction makes to it. Pure.
 *
 * <p>The catalog is a set of typed maps ({@link dev.convoy.cluster.schema.CatalogMap}). A
 * <em>relation id</em> names a table or view for its whole life. A <em>table id</em> names stored
 * rows, and changes with TRUNCATE and with each rewrite.
 */
package dev.convoy.cluster.schema;
