/** Measures shared scans, and their effect on other queries, on sources larger than memory. */
package io.crosswind.testbed.disk;
