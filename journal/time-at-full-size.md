# Where the time goes on 400 servers

## Questions that need separate machines

One machine shares 32 cores between all nodes, so it cannot answer these:

1. Does bandwidth stay linear from 16 to 128 servers, now that a file's width follows its writers? This needs 128 servers and 16 clients.
2. Does the coded main job hold with 400 servers and 3,000 real mounts, and where does its time go?
3. Does each single fault stay under 5 s on real links? This needs about 20 machines.
4. After the first run of 2: do a bound on sweeps and a window of groups remove its stalls and raise its rate? Only 400 servers give a file 36 groups.
