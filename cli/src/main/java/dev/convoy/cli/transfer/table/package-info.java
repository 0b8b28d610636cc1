/**
 * The target of an import in any file format: its columns, their types and keys, and the checks of
 * each value.
 */
package dev.convoy.cli.transfer.table;
