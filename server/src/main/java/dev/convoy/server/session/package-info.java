/**
 * The state of one connection: its transaction, settings, prepared statements and portals. Used by
 * one thread. Outside BEGIN and COMMIT, the statements up to the next Sync, or those of one query
 * message, form an <em>implicit transaction</em>.
 */
package dev.convoy.server.session;
