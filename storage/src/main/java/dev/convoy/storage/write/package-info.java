/** Encodes writes, checks them for conflicts, and applies commands to the tables of a replica. */
package dev.convoy.storage.write;
