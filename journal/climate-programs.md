# Fortran, CDO and NCO

**Decision.** A read lease survives its holder's own writes, so the only writer of a file answers small reads locally. A writer that has only read
does not keep a file unsealed. Fortran meets the goal of 2.5x. **CDO met it in one of two runs, and NCO misses it.**

| Program | Calls | Before | Now |
|---|---|---|---|
| gfortran, direct access | 128 KiB for each record, through `O_RDWR` | Never sealed, so never cached | Repeated reads request a seal, which ignores that writer. |
| CDO, `ncrcat` | Read 8 KiB past the end, then write 8 KiB | One read and a query of nine objects: 2.9 ms | No request to a server: 0.33 ms |
| `ncatted`, `ncap2`, `ncks -A` | Read and rewrite 8 KiB | One request each | Blocks of 64 KiB, to which the handle applies its writes |

`bench/workloads --group climate` on tmpfs, in seconds. The virtual machine had 8 cores, and was about 1.5 times slower in the second run.
The first build lacked link-time optimization.

| Case | 5b332e5 | New | 5b332e5, second run | New |
|---|--:|--:|--:|--:|
| `fortran-direct` | 2.9 | 0.89 | 5.9 | 0.97 |
| `cdo` | 139 | 85 | 214 | 83 |
| `nco` | 179 | 151 | Ended by the run's timeout | 249 |

In both runs a read fetched a block only if it was near the previous one, which `ncks -A` never is. Comparing it with the last four cut that
program's time in reads from 8.5 to 2.2 s on a file of 16 MB, beside 7.1 s of writes. The case was not run again.

**The limit is the durable write.** netCDF writes 8 KiB at a time, whatever `st_blksize` says. One such call took 1.7 ms at 5b332e5 and 1.9 to 2.4 ms now, in
about 8.5 wake-ups: 2.3 in the mount, 4.1 on the servers' connections and 2.1 at their logs. Writes are over 90% of CDO's time in calls. Only
buffering would remove them, and a write that has returned must be durable.

**Rejected:** the page lease as the proof of being the only writer. It is recalled after the commit, so a read could be older than one that another client has finished.
