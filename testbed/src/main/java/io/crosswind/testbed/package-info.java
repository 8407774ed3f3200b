/** Simulated fleets, workloads and checkers that use only the public interfaces of the server. */
package io.crosswind.testbed;
