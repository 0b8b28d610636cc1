/**
 * Runs the query of a small write on its gateway, as it was bound: without the optimizer, admission
 * or exchanges. Such a <em>local plan</em> has one source of rows, and reads tables only by primary
 * key.
 */
package dev.convoy.server.local;
