/** Creates, connects, starts and stops the parts of one node. It holds no logic of theirs. */
package io.crosswind.server.node;
