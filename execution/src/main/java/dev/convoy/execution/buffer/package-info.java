/** Rows that an operator holds in memory, or in spill files that it reads by key or by page. */
package dev.convoy.execution.buffer;
