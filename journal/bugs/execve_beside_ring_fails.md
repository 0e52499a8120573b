# `execve` failed with `ENOEXEC` in a process with an `io_uring`

**Found by** a mount test that failed once, while other tests of its process had rings.

**Cause.** The kernel reads a program's headers twice. The second read overlaps the first, as after a ring's position has not advanced. If the caller has a ring that
the mount cannot read, the mount refused that read, and the loader reported a wrong format.

**Fix.** A handle that `execve` has opened has no descriptor, so no ring can use it, and its reads are not inspected.

**Wrong guess.** It looked like a race with the new rule for inflated sizes, but 4,400 executions of fresh copies without a ring all passed.

**Test.** `posix::executable_runs_for_a_process_with_an_unreadable_ring`.
