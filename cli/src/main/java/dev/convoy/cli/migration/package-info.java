/**
 * Reads what earlier releases wrote into backups. {@code BackupMigration} is the only entry point.
 */
package dev.convoy.cli.migration;
