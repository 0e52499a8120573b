# A repeated pass keeps another directory's owner

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A directory left the source for one pass, while another had its path. After its return, it was published with the other one's owner and mode.

**Cause.** A directory keeps its ID when another takes its name, and the leader trusted the digest that it had stored for the first one.

**Fix.** The leader also compares the stored owner, group, mode, modification time and extended attributes. That repairs the trees that 0.5.0 has prepared.

**Test.** `a_directory_that_returns_to_its_name_gets_its_own_attributes_again`.

**Cost.** A repeated pass reads each extended attribute's row.
