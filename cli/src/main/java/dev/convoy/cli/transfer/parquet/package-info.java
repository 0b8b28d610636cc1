/** Reads flat Parquet files. */
package dev.convoy.cli.transfer.parquet;
