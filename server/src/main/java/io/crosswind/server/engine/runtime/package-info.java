/**
 * What every operator needs to run: threads, memory, spill space and the flow of batches.
 *
 * <p>A stage's own thread is its <i>driver</i>. A join starts further ones to read several inputs
 * at once. Only a driver waits, for input and for tasks. A task pushes one morsel through a
 * pipeline of operators on a thread of the {@code MorselPool}, and never waits for another task.
 * The first few thousand rows of a stage run on the driver instead.
 */
package io.crosswind.server.engine.runtime;
