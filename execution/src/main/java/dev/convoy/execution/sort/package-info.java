/** Sorting, merging and limits. */
package dev.convoy.execution.sort;
