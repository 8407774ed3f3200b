# The simulated WAN

## Problem

Plans differ in round trips and in bytes, and on a long link TCP decides what bytes cost: slow
start, idle restart and loss recovery. A delaying TCP proxy terminates TCP and shows none of that.
The kernel that we develop on has no netem, and users may not be root.

## Options

| Option | Outcome |
|---|---|
| TCP proxy with sleeps | Rejected without building: no slow start, no loss. |
| netem on veth pairs | Not in this kernel. |
| A C forwarder between TUN devices | An earlier spike added 0.3 to 0.6 ms per round trip. It needs a C compiler at set-up. |
| A Java forwarder (FFM) in the testbed's JVM | Not built. A multi-threaded process cannot enter a user namespace, and the load generator's GC pauses would become jitter. |
| **A Java forwarder in its own process** | Chosen. Figures below. |

One thread per region owns that region's outgoing queues, so the loop needs no lock. Packets wait in
an off-heap ring per directed link. All native calls share one `(long, long, long, long) -> long`
signature and take raw addresses, so the loop creates no `MemorySegment` per packet.

Namespaces have no names. A thread of the emulator calls `unshare(CLONE_NEWNET)` and other processes
enter through `/proc/PID/task/TID/ns/net`, so they vanish with the last process. The first plan was a
veth pair from the host into the home region. That needs root and a host subnet per concurrent testbed.
A TCP relay replaced it: it accepts on the host's loopback and connects with a socket that was
created on the namespace's thread. Its cost: a client of a dead node sees a connection that closes,
not one that is refused.

## Validation

ping (100 packets; 2,000 for loss) and iperf3 (one CUBIC flow, 6 s after 4 s of warm-up), on a 32-core
machine with a load average of about 1.

| Setting | Measured | Expected |
|---|---|---|
| RTT 0, 2, 20, 180 ms | mean 0.9, 2.8, 20.9, 180.8 ms | the setting |
| 80 ms, jitter 20 ms | 81.8 to 99.2 ms, mean 90.9 | 80 to 100, mean 90 |
| loss 5% each way | 10.0% of pings lost | 9.75% |
| 5 Mbit/s, 180 ms | 4.61 Mbit/s | 4.83 of payload |
| 100 Mbit/s, 180 ms | 96.5 Mbit/s | 96.5 |
| 1,000 Mbit/s, 20 ms | 965 Mbit/s | 965 |
| 100 Mbit/s, 180 ms, loss 1% | 1.1 Mbit/s | about 0.8 (Mathis et al.'s formula) |
| 10 Gbit/s cap, MTU 1500 | 1.9 Gbit/s | the forwarder's limit |
| 10 Gbit/s cap, MTU 9000 | 5.3 Gbit/s | the forwarder's limit |

The 0.8 ms excess is four thread wake-ups per round trip; it is not subtracted. Routes inside a region
use MTU 9000, because at 1500 the forwarder would be about as slow as one PostgreSQL backend's COPY.

## A wrong guess: nice -20 is enough

On two cores with six busy loops and two loaded sources, a 20 ms link measured:

| Forwarder | Mean RTT, two runs | Maximum |
|---|---|---|
| threads at nice -20 | 41.6, 26.6 ms | 148 ms |
| and its own session, with `/proc/self/autogroup` at -20 | 21.2, 21.1 ms | 25 ms |

With autogroup scheduling a nice value counts only within a session, and every PostgreSQL backend
calls `setsid`. Without root neither setting is allowed, so delays are less exact on a busy machine.
