/** The run-time parameters of a session, as SET and SHOW name them. */
package dev.convoy.server.settings;
