/** The commands {@code backup} and {@code restore}. */
package dev.convoy.cli.transfer.backup;
