/** Binary encodings of messages and batches. Fixed-width numbers are little-endian. */
package dev.convoy.types.io;
