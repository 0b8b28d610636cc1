/** Benchmarks. They are plain SQL clients of a running cluster. */
package dev.convoy.bench;
