# A source's settings

## Problem

Settings were overridden one by one as bugs appeared. Two more gave wrong answers: with `gin_fuzzy_search_limit = 1000` on the database, counts were
994 and 17 instead of 4,000; after a login trigger had set `client_encoding`, `WHERE s = 'é'` found nothing. So this is a pass over all of
`pg_settings` in versions 15 and 18, with the six supported extensions loaded.

## Where a value comes from

| Origin | Overridden by a start-up parameter | By `set_config` after login |
|---|---|---|
| Configuration file and its reloads, database, role | Yes | Yes |
| Login trigger (17 and later) | No | Yes |
| A function that a statement calls | No | No |

Every fixed value is therefore set after login, in the round trip that existed. Operating parameters are also sent at start-up, where they reveal
a pooler. Only statements that read a view or policy call a source's functions. Those end by restoring the fixed values, and fail if they find
`client_encoding` or `gin_fuzzy_search_limit` changed. A ParameterStatus for `client_encoding`, `standard_conforming_strings` or
`default_transaction_read_only` closes any connection.

ParameterStatus alone was the first plan. It does not suffice: since version 14 the server reports only the net change at the end of a pipeline,
which hides `SET LOCAL`, and it never reports `gin_fuzzy_search_limit`.

## Classification

| Class | Settings | Why |
|---|---|---|
| Fixed, also for views | `client_encoding`, `standard_conforming_strings`, `array_nulls`, `quote_all_identifiers`, `gin_fuzzy_search_limit` | They change how a statement is read or its rows are sent, or drop rows. |
| The analyst's, for each stage | `TimeZone`, `DateStyle`, `IntervalStyle`, `extra_float_digits`, `bytea_output` | Fixed between stages, for catalog queries. |
| Fixed, but the role's for views | `search_path`, `timezone_abbreviations`, `lc_numeric`, `lc_time`, `transform_null_equals`, `xmloption`, `isn.weak` | An expression must mean the same at a source and on a node; a view means what it does for its role. |
| Fixed for operation | `default_transaction_isolation`, `default_transaction_read_only`, `exit_on_error`, `client_min_messages`, `plan_cache_mode`, `jit`, `max_parallel_workers_per_gather`, `application_name`, timeouts, TCP settings | Fencing, cancellation and snapshots rely on them. |
| The role's | `default_text_search_config`, `xmlbinary`, `lo_compat_privileges`, settings of other extensions such as `pg_trgm.*`, custom settings | Only views and policies depend on them; `Portability` keeps such expressions on nodes. |
| The role's | `lc_monetary` | It is the scale of stored values (catalog-proofs.md), and part of the definition hash. |
| The role's | `row_security`, `restrict_nonsystem_relation_kind`, `backslash_quote`, `transaction_timeout`, `temp_file_limit`, `max_stack_depth`, `lc_messages` | They cause or word an error, and never change a row. |
| The server's | `zero_damaged_pages`, `ignore_checksum_failure`, `old_snapshot_threshold` | A reader cannot set them. The first two define the server's own answer; `LoginState` handles the third. |
| No effect on rows | Query tuning, resources, logging, statistics, vacuum, WAL, replication, DDL defaults, libraries, `synchronize_seqscans` | At most the unspecified order changes. `constraint_exclusion` trusts the constraints of foreign tables, as for any client. |

`SourceSettingsTest.everySessionSettingIsClassified` fails for a new setting outside the neutral categories.

## What failed

Resetting `isn.weak` for a view had no effect on a connection's first such statement. The value is a placeholder until the library loads, and PostgreSQL then
replays the reset with the priority of a role's setting, below the session's. The role's value is now read and set explicitly.
