# A closed coded file is reported as lost after a rollback of all disks

**Found by** the system test `a_closed_coded_file_survives_the_rollback_of_all_disks`, with `STRIPEFS_PLACEMENT_SEED` set to 3 or 4.

**Symptom.** At 4230ade4, the test failed because the file was reported as lost. It was not rerun with those seeds since d3d6cffa.

**Cause.** It was not traced.

**Fix.** None was tried.

**Test.** No expected failure yet.
