package dev.convoy.server.statement;

import dev.convoy.cluster.Cluster;
import dev.convoy.execution.query.QueryCoordinator;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.SessionRegistry;

/** What all sessions of a node share. */
public record NodeServices(
    int nodeId,
    Cluster cluster,
    NodeResources resources,
    QueryCoordinator coordinator,
    QueryLog queryLog,
    SessionRegistry sessions) {}
