/** Window functions over rows that are in memory, in time that is linear after the sort. */
package io.crosswind.server.engine.window;
