# K66: four differential inputs had been narrowed

**Found by** a review of the tests' history. bug-K34.md has the cause and the fix of the failure.

| Input | Test now |
|---|---|
| A row that a join removes, without rewrites | `cases/queries.sql`, under all plans |
| 42803 on partitions | `fault-kinds.sql`, for both `parts` and `views` |
| The string `now` | `HostileStrings` |
| Ordered grouping sets | `preconditions.sql`, and `QueryGenerator` for one table without WHERE |

The first fix restored ordered grouping sets only in `preconditions.sql`. The general generator still omits them under conditions, where PostgreSQL
before 18 may skip a sort key and so is no reference.
