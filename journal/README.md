# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code at its time; [the manual](../README.md#documentation) describes today's.

[bugs/](bugs/) has one entry for each bug, named `bug-AREA-NUMBER.md` or `bug-TOPIC.md`, with its cause and fix. Search it with `git grep -il WORD journal/bugs`. Three of them also hold a design:
[reading standbys](bugs/bug-sources-1.md), [names in granted views](bugs/bug-access-50.md) and [what a saved view depends on](bugs/bug-clients-160.md).

## Analysis and exactness

- [A long IN list as one value](analysis-constant-lists.md)
- [Planning from PostgreSQL's analyzed tree](analyzed-tree.md)
- [One answer from servers that differ](exactness-across-servers.md)
- [Checking the promises after the optimizer and the engine were replaced](exactness-faults-on-the-algebra.md)
- [An independent check of answers and promises](exactness-independent-check.md)
- [Finding wrong answers with generated queries](exactness-query-generator.md)
- [Values whose output text is another value](exactness-text-forms.md)
- [Analyzing SQL in the private PostgreSQL](local-analysis.md)
- [Typed rows from the source to the client](typed-rows.md)

## Planner

- [The logical rules](logical-rules.md)
- [An optimizer on a typed algebra](optimizer.md)
- [One constant evaluator](planner-constant-evaluation.md)
- [Reading a key range before its keys are known](planner-key-range-prediction.md)
- [Forwarding keys between gateways](planner-key-forwarding.md)
- [The median and the tail of the regional layout](planner-lookup-tail.md)
- [What stands in the way of the central tail](latency-central-tail.md)
- [Plans for sources of 20 GB and more](planner-real-size.md)
- [Late fetch, gateway filters and skewed lookups](planner-late-fetch-and-gateway-filters.md)
- [Named rules and plan validation](planner-plan-validation.md)
- [Semi-join reductions as optional conjuncts](planner-reductions.md)
- [Searching plans in a few milliseconds](planner-search.md)
- [How the planner represents SQL](planner-sql-representation.md)
- [The order of rows within a group](planner-stable-grouping.md)
- [The order of a top-level `UNION ALL`](planner-union-order.md)
- [Joins that fan out](planner-fan-out-joins.md)
- [Keeping wide values at their sources](planner-wide-values.md)
- [Planning time](planning-time.md)

## Cost model

- [Estimates in bursts](cost-burst-estimates.md)
- [Measuring links without paying for it](cost-link-model.md)
- [One filter for links, load and disks](cost-one-filter.md)
- [An oracle for adaptive planning](cost-oracle.md)
- [One estimator over physical quantities](cost-quantities.md)
- [Pricing the serial statements of a standby](cost-serial-snapshots.md)
- [Telling work from load](cost-work-and-load.md)

## Execution and plan switches

- [The CPU of a key lookup](cpu-per-query.md)
- [Execution: what the fault checker found](execution-failures.md)
- [Queries larger than the spill space](execution-bounded-spools.md)
- [Exports that pause for their clients](execution-paused-statements.md)
- [What bounds a stuck query](execution-liveness.md)
- [Forced spills, and stages that restart](execution-forced-spills.md)
- [Execution: hedges, and what an overrun means](execution-hedges.md)
- [Execution: when to switch, and to what](execution-plan-switches.md)
- [Range partitions and hot keys](execution-ranges-and-hot-keys.md)
- [Execution: when a running plan is reviewed](execution-review-triggers.md)
- [Running equal queries once](execution-shared-queries.md)
- [Execution: one mechanism for switches, retries and chunks](execution-stage-identity.md)
- [Plan switches under the text planner](execution-switch-measurements.md)
- [One rule for switching](execution-switch-rule.md)
- [Racing the form of a statement that overruns](statement-overruns.md)
- [Switches that lost, and links that forgot](switch-losses.md)
- [Execution: a node's own time right after it starts](execution-warm-up.md)
- [Whole-table queries against their roofline](execution-whole-tables.md)
- [Running stages on a node](local-stage-execution.md)
- [A vectorized engine for node stages](vectorized-engine.md)

## Admission and overload

- [Deciding on a burst as it arrives](admission-on-arrival.md)
- [A queue before the start](admission-start-queue.md)
- [One delay controller in place of the throttles](admission-delay-controller.md)
- [Herding and overload](admission-herding-and-overload.md)
- [Binding a query to a replica late](admission-late-binding.md)
- [Overload of the coordinators' CPU](admission-node-overload.md)
- [Overload of each resource](admission-overload-matrix.md)

## Sources

- [One connection budget for each server instance](source-connection-budget.md)
- [Detecting DDL under a snapshot](source-ddl-checks.md)
- [Where a MySQL value that cannot be mapped raises its error](mysql-unmappable-values.md)
- [MySQL and MariaDB sources](source-mysql.md)
- [Fencing gateways, and noticing restarts](source-fencing.md)
- [A standby gateway that is logged in](source-standby-gateway.md)
- [A long scan outlives its gateway](execution-checkpoints.md)
- [A silently lost worker connection](source-lost-connections.md)
- [Merging the scans of one dashboard](source-merged-scans.md)
- [Fewer bytes between a gateway and a distant server](source-packed-keys.md)
- [Results from distant servers](source-packed-rows.md)
- [Packing with less CPU, and splitting by the measured window](source-windows.md)
- [Mechanisms whose gain was within the noise](source-statement-hedge.md)
- [Reading dense keys as ranges](source-dense-keys.md)
- [Slots, and several statements on one connection](source-pipelining.md)
- [One scan schedule for each server](source-scan-schedule.md)
- [Which server a connection has reached](source-server-instance.md)
- [Choosing among a URL's hosts](source-host-lists.md)
- [Sources behind a pooler](source-poolers.md)
- [Source groups, and members that differ](source-groups.md)
- [A source's settings](source-settings.md)
- [One snapshot for each source, at no extra round trip](source-snapshots.md)
- [Splitting key lookups over connections](source-splitting.md)

## Catalog and configuration

- [Importing and merging schemas](catalog-import.md)
- [Sources that have grown apart](catalog-mapping.md)
- [What the catalog may assume about a source](catalog-proofs.md)
- [Confirming proofs: batches or leases](catalog-proof-batches.md)
- [Proofs and locks on saturated nodes](catalog-proofs-under-load.md)
- [The rule for proofs](catalog-proof-rule.md)
- [Proofs in a burst](catalog-proof-bursts.md)
- [Large catalogs](catalog-large.md)
- [A column that one source renames or drops](catalog-renamed-columns.md)
- [Foreign keys in the catalog](catalog-foreign-keys.md)
- [Functions of the sources' extensions](catalog-extension-functions.md)
- [Stale and missing statistics](catalog-statistics.md)

## Cluster and transport

- [Encoding batches for the WAN](batch-encoding.md)
- [The final commit of a SQL query](cluster-finishing-record.md)
- [The CPU of an idle node, and of the query log](cluster-idle-cpu.md)
- [Suspecting a node before it is down](cluster-failure-detection.md)
- [The query log](cluster-query-log.md)
- [Flow control for the query log](cluster-log-flow-control.md)
- [Nodes that fail without exiting, and faults that end soon](cluster-sick-nodes.md)
- [Takeover](cluster-takeover.md)
- [Telling a diverged log from the current one after a change of voters](cluster-voter-history.md)
- [A schema for messages and stored records](exchange-schema.md)
- [Transfers over slow links](exchange-slow-links.md)
- [Copying late chunks to a second route](exchange-backup-routes.md)
- [The transport between nodes](exchange-transport.md)

## Clients and security

- [Grants in the catalog, and the system tables](clients-catalog-and-grants.md)
- [Saying why a query was slow](clients-console.md)
- [What a saved view or temporary table depends on](clients-dependencies.md)
- [Large exports](clients-export.md)
- [The CPU of a lookup over HTTP](clients-http-lookups.md)
- [Keeping one user from stopping a node](clients-isolation.md)
- [Serving the PostgreSQL protocol](clients-protocol.md)
- [Temporary tables](clients-temporary-tables.md)
- [`now()` in a transaction](clients-transaction-time.md)
- [Views as grants, and views that users save](clients-views.md)
- [LDAP, OIDC and service accounts](security-sign-in.md)
- [Row filters and masks](security-policies.md)
- [Errors of rows that a policy hides](errors-of-hidden-rows.md)
- [The query history](query-history.md)
- [What TLS costs on the main job](security-tls-cost.md)

## Scale

- [Analyst workload on separate machines](scale-analyst-runs.md)
- [Bursts of 1,000 queries](scale-bursts.md)
- [Runs on separate machines with the previous release](scale-earlier-runs.md)
- [A thousand sources](scale-many-sources.md)
- [Queries over many partitions](scale-fan-out.md)
- [Sources larger than memory](scale-large-sources.md)
- [The fleet of 60 sources of 20 GB](scale-fleet-of-60.md)
- [Where the time goes at full size](where-time-goes.md)
- [Bursts and tails on one large machine](scale-bursts-on-one-machine.md)
- [The soak test fails on disk growth](soak-history-growth.md)
- [Load and source count on separate machines](scale-separate-machines.md)

## Benchmarks, testbed and tests

- [The freight benchmark's last full record](benchmark-freight.md)
- [Making the comparison with Trino and postgres_fdw fair](benchmark-peers.md)
- [A benchmark that the optimizer was not tuned on](benchmark-query-generator.md)
- [Rooflines and critical paths in the benchmark](benchmark-rooflines.md)
- [What bounds the median and the tail](latency-bounds.md)
- [The duration of CI](testbed-ci-duration.md)
- [CPU shares and slowdown of sources](testbed-cpu-shares.md)
- [The fault checker](testbed-fault-checker.md)
- [Forcing races, takeovers and other rare mechanisms](testbed-forced-mechanisms.md)
- [Detecting growth in a long run](testbed-soak.md)
- [The simulated WAN](testbed-wan.md)
- [The main job on a contended host](benchmark-contended-host.md)
- [Measuring 0.4.0 for its release](benchmark-release-0.4.md)
- [Figures of 0.4.0](benchmark-figures-of-0.4.0.md)
- [What the first fixes of 0.5.0 cost](benchmark-fixes-0.5.md)

## Code structure

- [Packages and classes with one job](code-packages.md)

## Reviews and verdicts on suspected bugs

- [Limits of gateways that 0.5.0 keeps](review-source-limits-0.5.md)
- [Leads from the independent tests of access control](leads-access.md)
- [Leads from the independent tests of the SQL clients](leads-clients.md)
- [Verdicts on the leads about durability](leads-durability.md)
- [Verdicts on the leads about execution on the nodes](leads-engine.md)
- [Leads from a check of clients' records](leads-history.md)
- [Leads from the independent tests of operations](leads-operations.md)
- [Verdicts on the leads about the optimizer](leads-optimizer.md)
- [Verdicts on the leads about overload](leads-overload.md)
- [Verdicts on the leads about sources](leads-sources.md)
- [Leads from the independent tests of plan switches](leads-switching.md)
- [Clients' records in bursts with a lost node](review-bursts-with-a-lost-node.md)
- [Five tests whose workloads were narrowed](review-narrowed-workloads.md)
- [Review of the tests that lost lines since 0.2.0](review-changed-tests.md)
- [Clients' histories with sharing, caching and policies](review-final-histories.md)
- [Review of the tests that lost lines since 0.3.0](review-changed-tests-0.4.md)
- [The tests that lost lines since 0.4.0](review-changed-tests-0.5.md)
- [Clients' histories under faults, for 0.4.0](review-fault-histories.md)
- [The manual of 0.3.0 against the promises of 0.2.0](review-promises.md)
- [Review of the log's recovery, results, users and configuration for 0.4.0](review-recovery-limits.md)
- [Old reproductions and new seeds, before 0.4.0](review-release-regressions.md)
- [Review of source connections](review-source-connections.md)
- [Limits of sessions and access that stay](review-access-limits.md)
- [A review of the SQL refusals and limits of 0.4.0](review-sql-limits.md)
