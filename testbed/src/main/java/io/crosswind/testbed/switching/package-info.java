/** Makes a running query's plan wrong in known ways, and times how well the cluster recovers. */
package io.crosswind.testbed.switching;
