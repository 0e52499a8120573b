# A restore undid the truncate of a restriped file

**Found by.** An independent tester (a model).

**How it showed.** A file was emptied and restriped. It got its archived content back, or was `deleted`.

**Cause.** The restripe of an empty file allocated no objects, so its last label was deleted.

**Fix.** A restripe of a file with objects always allocates the first component.

**Test.** `a_file_stays_empty_after_its_restripe_and_a_changed_one_loses_its_set_id_bits`. It also covers a lead: the set-ID bits
of the backup were combined with later content.

**Cost.** Such a file keeps empty objects. Files that have only moved since the backup lose their set-ID bits too.
