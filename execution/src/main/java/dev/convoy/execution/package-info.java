/**
 * Vectorized, pull-based operators. An operator is a single-threaded {@link
 * dev.convoy.types.vector.BatchSource} that does no work before its first read, owns its inputs,
 * and reads them one after another, never interleaved. Each read of an input is a checkpoint.
 */
package dev.convoy.execution;
