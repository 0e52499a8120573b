# A damaged file was wholly unreadable after a metadata restore

**Found by.** A review of the code (a model).

**How it showed.** Its intact stripes gave `EIO`, and `wait` did not end.

**Cause.** The restore began a seal, which needs every object. `wait` counted objects that nothing can repair.

**Fix.** The restore seals such a file itself, with the sizes of the remaining objects. The generation of a sealed file no longer
waits for lost objects. `wait` fails, and names the cause, once only damaged files are degraded.

**Test.** `the_intact_stripes_of_a_damaged_file_are_readable_and_wait_names_the_damage`.

**Cost.** None.

**Failed attempt.** With the remaining objects' sizes alone, a file whose only object was lost was read as empty, without an error.
An unknown size now includes at least one lost byte.
