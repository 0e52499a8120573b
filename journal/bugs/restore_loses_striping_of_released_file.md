# A restore lost the striping of a released file

**Found by.** An independent tester (a model).

**How it showed.** A file with three copies returned from the tier with two.

**Cause.** A release deletes every label, and the manifest had no striping.

**Fix.** The manifest has a label with the striping, size and valid length. The release job updates it first, and the leader after
each later truncate, `touch` or `setstripe`.

**Test.** `a_released_file_keeps_its_striping_truncate_and_owner`.

**Cost.** A release reads the manifest once more, and writes it if it has changed.
