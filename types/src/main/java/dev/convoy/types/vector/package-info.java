/**
 * Column vectors and batches.
 *
 * <p>Vectors are <em>borrowed</em>: a producer may overwrite a vector once it is called again, and
 * a consumer never modifies one. A consumer that retains rows appends them to a vector of its own.
 * The value stored under a NULL is unspecified.
 */
package dev.convoy.types.vector;
