# A very deep removed tree inflated `trash empty`

**Found by.** An independent tester (a model).

**Symptom.** After `rm -r` of 4,096 nested directories with names of 255 bytes, `trash empty stripefs:/` took 2.1 GiB.

**Cause.** The command kept the whole former path of every entry, which is quadratic in the depth.

**Fix.** `TrashTree` keeps each entry's parent and name. The same case then took 27 MiB (one run). By the source, `trash list -r`
still holds all the paths that it prints.

**Test.** `undelete_and_trash_empty_reach_files_deeper_than_path_max` covers deep trees. No test bounds the memory.
