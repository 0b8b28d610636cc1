/** Window functions. Rows with equal sort keys in one partition are <em>peers</em>. */
package dev.convoy.execution.window;
