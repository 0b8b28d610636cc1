/** Flat stores of immutable objects: a directory, or a prefix in an S3 bucket. */
package dev.convoy.repository.store;
