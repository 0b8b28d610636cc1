/**
 * The text and CSV formats of COPY. Input is cut into <em>chunks</em> of whole rows, which are
 * parsed in parallel.
 */
package dev.convoy.server.copy;
