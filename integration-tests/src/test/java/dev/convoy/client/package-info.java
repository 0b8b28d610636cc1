/**
 * Tests of what clients and operators see: the protocol, transactions, system tables and commands.
 */
package dev.convoy.client;
