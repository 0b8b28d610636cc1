/** The current format of a backup: its definitions, and the parts of its tables. */
package dev.convoy.cli.transfer.manifest;
