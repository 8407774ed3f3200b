/** One Crosswind node. The subpackages form an acyclic dependency graph. */
package io.crosswind.server;
