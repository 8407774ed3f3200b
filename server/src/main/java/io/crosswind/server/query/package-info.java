/** What the client interfaces know about a query: its request, its handle and its report. */
package io.crosswind.server.query;
