/**
 * A deterministic simulation of nodes, servers and links that drives the real estimators, cost
 * model and plan choice through hours of shifting conditions in seconds.
 */
package io.crosswind.planner.simulation;
