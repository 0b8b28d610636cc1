/** Reads CSV files as spreadsheets and other programs save them, and refuses what is ambiguous. */
package dev.convoy.cli.transfer.csv;
