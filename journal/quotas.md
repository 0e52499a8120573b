# Quotas, ACLs and `find`

**Conclusion.** Each file has a charge that follows its rows, and writers take byte allowances from the leader. Twelve writers
overshot a limit of 256 MiB by at most 0.6%. A checkpoint loses nothing measurable under a limit of 1 TiB, and 4% under one of 16 GiB. `find` searches 340,000 to
1,100,000 entries a second, but only about 190,000 with both `--user` and a size or time.

All timings are from one 8-core virtual machine that ran the whole cluster in memory, built without LTO. An option without a figure was not built.

## Enforcing a byte limit

| Option | Why not |
|---|---|
| Heartbeats report growth, and their replies list the files that are over a limit | The overshoot is bounded only in time: a `dd` of 1 GB ends before the first reply. |
| Charge the size | A presized or sparse checkpoint would be refused. |
| Charge the written bytes | Overwrites would be refused. |
| **Allowances as an upper bound, and a measurement before each refusal** | Chosen. Writes under a limit now need a leader once their allowance is used. |

The rows that a command writes select the files to recharge, so no later command can forget it, and the count of an existing tree uses the
same function. Nothing is recorded before the first quota, so old logs replay unchanged.

**Wrong guess: a write can wait for the deletion of unlinked files.** A change of the leader delayed it by 4.2 s, and twelve writers
got `EDQUOT` after `rm`. The leader now stops charging for unlinked files that nobody has open.

## Cost of quotas

A strided checkpoint by 64 processes on 4 mounts, in MiB/s, with interleaved runs:

| Run | No quota | Limit of 1 TiB | Limit of 16 GiB |
|---|---|---|---|
| 6 GiB during a drain, with three quotas: median and range of 6 | 793 (765 to 834) | 793 (706 to 859) | 795 (428 to 870; the slowest was the machine's first run) |
| 2 GiB without a drain: mean and standard error of 20 | 1,514 ± 32 | 1,445 ± 35 | 1,414 ± 41 |
| The same, with early renewals: 30 runs | 1,792 ± 17 | 1,798 ± 13 | 1,723 ± 19 |

In the first two rows all writers of a file waited whenever the allowance ran out. Now one writer renews it when a third is left.
A small limit still costs requests, because all allowances together are 1/43 of it.

| Other load | Result |
|---|---|
| The first count, of 677,000 files | 21 and 24 s. A `mkdir` with its `rmdir` took 31 and 37 ms instead of 4, and at most 85 ms. |
| 32,000 creates by 64 processes in a new cluster, without and with a quota | 3.3 to 3.4 s, and 3.5 to 3.9 s |
| 75,000 creates by 64 processes, before and just after that count | 10.5 and 16.1 s; 11.9 and 21.5 s. This larger loss was not profiled. |

## ACLs

The kernel opens FIFOs and devices without a request, so the mount cannot leave the checks to the metadata service. With `FUSE_POSIX_ACL`
the kernel reads the ACL of each path component that the caller does not own, so a read lease now carries it. A script of `setfacl`,
`rsync -aHAX`, `cp -a` and `tar --acls` printed the same 354 lines as on ext4.

## `find`

Thousands of entries a second through a mount, in the slowest of three runs, for 602,000 entries after a restart:

| Conditions | Rows for each entry | 4 pages at once, one for each directory | 8 pages, with split cookie ranges |
|---|--:|--:|--:|
| `--print0` | 0 | 365 | 1,095 |
| None, with escaped output | 0 | 272 | 586 |
| `--size` | 1 | 115 | 389 |
| `--ost` | 1 | 107 | 336 |
| `--user --mtime --type` | 2 | 54 | 184 |

On one thread a row costs about 7 µs. Beside a search that reads two, a `mkdir` with its `rmdir` took 5.4 ms instead of 4.3, and at most 29 ms.
