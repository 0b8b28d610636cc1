/**
 * The system tables, views and functions: the schemas convoy, pg_catalog and information_schema.
 */
package dev.convoy.server.system;
