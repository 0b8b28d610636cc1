/** Roles, passwords and certificates. */
package dev.convoy.server.security;
