/** Roles and access control lists, as the catalog stores them. The server enforces them. */
package dev.convoy.cluster.access;
