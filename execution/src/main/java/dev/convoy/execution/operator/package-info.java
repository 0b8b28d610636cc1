/** Operators that stream, and the spool. */
package dev.convoy.execution.operator;
