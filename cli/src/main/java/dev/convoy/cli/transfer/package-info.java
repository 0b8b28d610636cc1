/**
 * Moves data in and out of a cluster as a plain SQL client: import, backup and restore. {@code
 * ImportCommand} chooses among the packages for the file formats.
 */
package dev.convoy.cli.transfer;
