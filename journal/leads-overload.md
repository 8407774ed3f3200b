# Verdicts on the leads about overload

The leads come from an independent test of memory and admission. Runs had one node with a heap of 1 GB.

| Lead | Verdict | Check |
|---|---|---|
| The operators' spill files can exhaust the file descriptors | Closed by the limit on concurrent stages (bugs/bug-overload-2.md): that burst of 200 queries peaked at 649 descriptors, against about 18,000 before. Each partition that spills still has its own file. | Run |
| `GROUP BY` on 1,200 values of 1.4 MB does not end | It ends, slowly: after 23 s, and after 43 s with a second such key, with the expected counts | Run |
| The private PostgreSQL's memory limit omits parallel workers | Reproduced and fixed: bugs/bug-overload-lead-workers.md | Test on PostgreSQL |
| A statement's parameters and `KeySet` are outside every budget | Both now reserve their memory | Read |
| So is `ResultReader.readPrefix` | Still true. It stops at the first batch beyond 1 MiB, and the batches stay in their spools meanwhile. No failure was shown. | Read |
| A batch of many NULL columns counts as empty | `BatchBuilder` now also limits a batch's values | Read |
| A stream that precedes its assignment is not charged to its user | Fixed: bugs/bug-overload-lead-streams.md | Read; unit test of the move |
| Aborting a statement closes a connection that other users' statements share | By design: a cancellation waits for the earlier statements, and the later ones are sent again (source-pipelining.md) | Read |
| A link with a bandwidth cap | Between nodes it held at 2x, 5x and 10x. From a source to its gateway it fails at 10x, which is open: bugs/bug-K35.md. See admission-overload-matrix.md. | Run |
| The remaining limits of docs/clients.md | Not tried | |
| Exclusive stages (bugs/bug-overload-31.md) count as backlog while they wait for inputs, and delay small queries of their shape | Both confirmed. The delay is fixed (bugs/bug-overload-41.md), and the backlog is open (bugs/bug-overload-42.md). | Three runs each, with a control |
