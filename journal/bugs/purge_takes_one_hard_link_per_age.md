# A purge removed one name of a file for each age

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file with five names kept its space for five times the age, and each name counted its bytes in the report.

**Cause.** The purge's own unlink set the change time, which counts as a use. The fence also admitted only one name of a file in each batch.

**Fix.** A purge keeps the change time while a name remains, fences each file once, and counts the bytes with the last name.

**Test.** `one_run_purges_all_names_of_a_file_and_counts_its_bytes_once`.
