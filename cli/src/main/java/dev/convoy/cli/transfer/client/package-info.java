/** The connections, parallel loads and progress output that all transfers share. */
package dev.convoy.cli.transfer.client;
