# Mechanisms whose gain was within the noise

## Problem

A review of the design named six mechanisms whose recorded gain was small. Two were measured again, each switched off alone: central layout, BBR, seeds 101 to 103, alternately on 32 cores. No answer was wrong.

## The hedge of short statements: deleted

It [repeated a late statement](source-packed-rows.md#hedging-short-statements) on an idle connection. The runs had 900 lookups each, under shifting conditions. `97a24b0f` is the last commit with it.

| | With | Without |
|---|---|---|
| p50 ms | 452, 443, 406 | 438, 438, 404 |
| p90 slowdown | 2.62, 2.51, 2.36 | 2.53, 2.46, 2.35 |
| p99 slowdown | 3.65, 3.33, 2.62 | 3.47, 3.24, 2.54 |

It cost a thread for each short statement, and was a third way to run one twice. It had one side effect that is now gone: at a distant server, a short statement on a silently lost connection
was answered by its hedge. It now waits for [the detector](source-lost-connections.md) like any other statement, about 10 s. CUBIC was not measured.

## Dense keys: kept

The runs had 21 month queries of `manufacturing`, one at a time and undisturbed.

| | With | Without |
|---|---|---|
| p50 ms | 1,108, 740, 778 | 950, 891, 756 |
| Source CPU s | 24.7, 12.4, 17.0 | 24.9, 19.5, 17.2 |

The gain is within the noise of so few queries. They stay because the manual promises their effect at the source, where [one statement](source-dense-keys.md#measurements) takes as little as a ninth of the time.

## Not measured again

The manual also promises key forwarding, merged ranges and equal statements, resumed scans and statement races, so they stay.
