/** Query planning as pure functions: no I/O, with an injected clock and random source. */
package io.crosswind.planner;
