# A closed coded file is reported as lost after a rollback of all disks

**Found by** the system test `a_closed_coded_file_survives_the_rollback_of_all_disks`, with `STRIPEFS_PLACEMENT_SEED` set to 3 or 4.

**Symptom.** At 4230ade4, the test failed because the file was reported as lost.

**Cause and fix.** Neither was traced. After later changes, among them the rollback fixes of d3d6cffa, the test passes with each of the placement seeds 3 to 44.
