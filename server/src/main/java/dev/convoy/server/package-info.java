/** Assembles a node from the other modules. */
package dev.convoy.server;
