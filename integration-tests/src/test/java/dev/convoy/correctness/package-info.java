/** Compares the answers of a running cluster with recorded results and with PostgreSQL. */
package dev.convoy.correctness;
