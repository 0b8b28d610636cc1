/**
 * Loops over primitive arrays that evaluate the frequent operators. Every object here reuses
 * buffers and belongs to one thread.
 */
package dev.convoy.types.kernel;
