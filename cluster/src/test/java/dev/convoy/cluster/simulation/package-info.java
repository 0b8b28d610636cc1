/**
 * A seeded, single-threaded simulation of recovery and membership. It runs the product's recovery
 * protocol, history tracker, metadata state machine and repair planner. Raft, the disks, the
 * network and the loops that call those classes are models.
 */
package dev.convoy.cluster.simulation;
