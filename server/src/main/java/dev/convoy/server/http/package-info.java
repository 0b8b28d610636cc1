/** The read-only HTTP port: readiness, metrics and the status page. */
package dev.convoy.server.http;
