/**
 * The testbed on separate machines. Each command runs on one machine and derives the whole layout
 * from the same arguments, so the commands need no connection to each other. The network between
 * the machines is real, or shaped by other means.
 */
package io.crosswind.testbed.multihost;
