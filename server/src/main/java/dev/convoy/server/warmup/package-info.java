/**
 * Gets the engine compiled before users need it. A node of a large cluster coordinates few queries,
 * so without this its optimizer would stay in the interpreter for hours.
 */
package dev.convoy.server.warmup;
