# A punch in an empty file kept a later set-ID bit

**Found by.** The project.

**How it showed.** The mode 4755, set after the `open`, survived an ordinary user's punch.

**Cause.** The mount learns of a new privilege from the next layout for writing, and a punch past the end needs none.

**Fix.** Before such a punch, the mount asks the metadata service for the privileges.

**Test.** `permissions::punch_in_an_empty_file_clears_a_later_set_user_id_bit`.

**Cost.** Each punch queries the size once more. One past the end waits for the metadata service.
