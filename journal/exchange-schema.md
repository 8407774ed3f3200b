# A schema for messages and stored records

## Problem

The positional encoding could not skip a component that it did not know, so an old node could not read a new one, and every upgrade
stopped the cluster. About 250 message types cross nodes, the relational algebra among them.

## Options

| Option | Outcome |
|---|---|
| `.proto` files and generated classes | Not built. The planner's records need pattern matching and must not depend on a library, so every type would exist twice, with two converters. |
| Field numbers from a hash of the name | Not built. It allows reordering, but tags take up to 5 bytes, or collide. |
| **Protocol Buffers, with the schema derived from the records** | Chosen. A component's position is its field number. |

Nested messages use the `DELIMITED` encoding of edition 2023, so a deep tree is written in one pass without computing sizes.
A property test has the library's `DynamicMessage` parse and rewrite the bytes by the derived descriptor. `WireSchemaTest` compares the
schema with `released.proto`, so inserting, removing or renaming a released component fails the build.

A stored record starts with a zero byte, which the positional format never did. `PositionalReader` reads the rest, and the upgrade test
starts a node on data directories of both earlier builds.

## Cost

Encoding is 7.7% and decoding 1.9% of a coordinator's Java samples for key lookups, over half of it in reflective accessor calls.
The positional codec used the same calls, and was not profiled apart.

A new subtype or enum constant is still an error on an old node. A release that adds one must not send it until every node has it.
