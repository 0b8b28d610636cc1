/** Moves data in and out of a cluster as a plain SQL client: import, backup and restore. */
package dev.convoy.cli.transfer;
