# `rename` between two hard links failed beside attribute changes

**Found by.** An independent tester (a model).

**How it showed.** 109 of 2,635 such calls got `ESTALE` while another mount changed the file's attributes.

**Cause.** [The check of both names](rename_of_linked_file_does_nothing.md) took any new change time for a rename.

**Fix.** The check is repeated while both names have the file and the times differ.

**Test.** `moved_directories::rename_between_hard_links_succeeds_beside_remote_mode_changes`.

**Cost.** Two more lookups for each such change during the check.
