/**
 * Plans and runs one bound statement within a transaction and a snapshot that the session provides.
 */
package dev.convoy.server.statement;
