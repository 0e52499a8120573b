# `msync` of a large store took 14 to 21 s

**Open.** An independent tester's random load showed it, on busy CPUs. One thread alternated AIO appends with stores of up to 800 KiB to a coded file, while another mount ran `sendfile` and `utimes`.

Without a fault, the slowest `msync` took 14 to 21 s in six of six episodes on 0.5.0, and 18 to 19 s in two on a later development build. Beside faults and migrations, one write-back ran for over 80 s.
It kept sending requests to the storage servers. The cause is not confirmed, and no fix was tried. By the source, a write-back that conflicts twice splits its merged writes, down to one request for each run of changed bytes.
