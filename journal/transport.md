# Transport

**Conclusion.** The transport is mutual TLS through rustls, with four data connections to a peer. The allocator mattered
most: with mimalloc, 1 MiB frames cross both hops at 5.8 to 6.8 GB/s. A call fails on its peer's silence, not on a timeout.
Our own record layer wrote 3 to 11% faster, and was removed. [A smaller one](data-path.md) has replaced it.

**Problem.** Every written byte crosses TLS twice (client to primary to backup). The target was 5 GB/s on one
32-core machine, and a dead peer must be noticed in 1 s although a live one may be arbitrarily slow.

## Throughput

`crates/rpc/examples/replication_throughput.rs`: one process, 4 primaries, 4 backups, no disks or checksums.
The first version, at a load average of 8, gave 5.2 and 5.5 GB/s with 1 MiB frames, and 6.2 and 5.7 GB/s with
47,008 B and 255 writers. One 4 KiB writer had a median of 61-138 µs for both hops, in all variants.

Each row below changes one thing. The variants ran alternately three times while compilers loaded the machine
(load average 10-39), so the CPU cost is more reliable than the rate.

| Variant | 1 MiB, 64 writers: GB/s | CPU s/GB | 47,008 B, 255 writers: GB/s | CPU s/GB |
|---|---|---|---|---|
| Chosen: 120 KiB reads, 256 KiB writes, 4 connections | 1.2, 2.6, 4.3 | 6.3, 4.2, 4.1 | 2.4, 2.9, 4.4 | 4.1, 3.9, 3.9 |
| mimalloc instead of glibc's allocator | 6.8, 5.8, 6.8 | 2.9, 2.9, 3.0 | 4.8, 3.5, 4.9 | 3.3, 3.3, 3.4 |
| 4 KiB reads, as rustls does alone | 4.1, 3.2, 2.7 | 4.3, 4.8, 4.7 | 4.3, 3.4, 3.2 | 4.1, 4.5, 4.4 |
| 64 KiB writes, the default of rustls | 3.3, 1.7, 2.8 | 5.1, 4.9, 4.9 | 3.5, 2.0, 5.1 | 4.1, 3.9, 3.9 |
| 1 connection per peer | 2.7, 1.1, 2.9 | 3.8, 3.9, 3.8 | 2.2, 1.0, 1.7 | 3.8, 3.8, 3.9 |
| 2 connections | 2.8, 1.2, 2.7 | 4.0, 3.7, 3.7 | 3.0, 1.0, 2.2 | 3.9, 3.8, 3.8 |
| 8 connections | 4.0, 1.7, 3.5 | 5.8, 4.0, 3.9 | 5.3, 2.3, 2.7 | 3.8, 3.3, 3.8 |

The allocator matters most: rustls allocates a buffer for each 16 KiB record, and each attachment gets its own.
Large reads were expected to gain much more than the 10% that they did.

In a profile of the chosen variant, AES-GCM takes 12% of the CPU time, copies in user space 12%, copies in the
kernel 9%, and two kernel functions of the scheduler and its locks 17%.

Not tried:
- Separate tasks for reading and writing one connection. A rustls session needs one lock for both, and data
  flows mostly one way, so parallelism comes from several connections instead.
- The `ring` provider. The profile shows aws-lc using its AVX-512 code, and it builds with only a C compiler.

## The record layer is rustls's

A [record layer of our own](write-path.md#what-was-kept) encrypted from the caller's buffer and decrypted into it. We returned to rustls
(`c1135cf`), because 3 to 11% do not pay for owning nonces and key updates. MiB/s and CPU s/GB on tmpfs, as the medians of three runs in
random order, with 8 servers and 4 mounts on 8 cores, without LTO:

| | Own layer | rustls | Read back, own layer | rustls |
|---|--:|--:|--:|--:|
| 512 writers of 1 MiB | 1,210 (1,201–1,275), 6.1 | 1,174 (1,174–1,244), 6.3 | 2,033, 3.9 | 1,853, 4.2 |
| 64 writers of 1 MiB | 1,580 (1,388–1,618), 4.5 | 1,427 (1,295–1,493), 4.9 | 1,920, 3.8 | 1,791, 4.0 |
| 64 writers of 47,008 B | 462 (401–519), 13.6 | 411 (342–487), 15.4 | 667, 9.9 | 523, 11.6 |
| One writer of 1 MiB | 150 (140–205) | 191 (126–280) | 869 | 845 |

- We use the unbuffered interface of 0.23, which copies each record twice in each direction. The buffered one copies as often in total, but
  reads 4 KiB per call and holds its lock during system calls, so it was not built. 0.24 is a prerelease.
- rustls authenticates a constant type and version in place of the received ones, so the test that changes each byte of a record failed. We compare those three bytes ourselves.
- rustls needs an incomplete handshake message again in every call, also in those that send. So such a message is refused after the handshake.

## Liveness

A timeout per call cannot tell a queue from a failure. So the accepting side sends a keepalive every 400 ms
while it owes a reply or receives bytes, and the caller counts 100 ms ticks without any received byte. TCP's own
keepalive would not do: the kernel of a paused process still answers it.

A handshake continues after its calls have failed. If it restarted each second, a server with more than a
second of queued handshakes would complete only abandoned ones. [control-plane-scale.md](control-plane-scale.md) has the
runs with 3,000 clients.

## Finding the metadata leader

Trying replicas in turn costs one second for each paused replica, and again for each stale hint that names one.
Instead one caller probes all replicas in parallel with `CheckLeader`, and hints only add addresses.

Addresses are never removed, and a refusal was final if no replica answered. So a former member's address that another
cluster had taken turned any outage of the metadata service into an error, even on a mount that should wait. After the first
leader, a refusal now counts only if every address refuses.

The poll for the members' addresses and the requests that keep connections open stay separate. The first goes to the leader every
5 s, through a relay if necessary, from every node. The second goes to each replica every 10 s, and only from nodes that last. One
request to all replicas every 5 s would make ten per node in 10 s instead of seven, with five replicas (calculated).

## An abort at exit

A metadata replica sometimes ended an orderly stop with SIGABRT: 3 times in one 45 s batch of repeated stops. The backtrace
was in AWS-LC, whose destructor frees its seed generator during `exit` while other threads still connect. The program now
ends with `_exit`.

A program that uses the library cannot be made to do that, nor to set `AWS_LC_SYS_NO_JITTER_ENTROPY`: `aws-lc-sys` has no
feature for it, and Cargo reads no dependency's configuration. So an `atexit` handler waits for running handshake steps
and refuses later ones (`exit_gate.rs`).
