/** What the sessions of a node are doing and have done: traces, cancellation and metrics. */
package dev.convoy.server.activity;
