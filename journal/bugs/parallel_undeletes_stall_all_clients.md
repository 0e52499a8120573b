# Concurrent `undelete` commands stalled all changes

**Found by.** An independent tester (a model).

**Symptom.** A user recovered 40 trees of 7,168 files with one command each. Another mount's calls took up to 12.5 s, against 0.6 s if the commands
ran one after another.

**Cause.** The leader admitted 2,048 changes at once, whatever their size. An `Undelete` has up to 224 files, and the thread that applies them recovers about 20,000 a second.

**Fix.** The batches of `undelete`, `trash empty` and `import` wait until under 1,024 rows are in progress, before they lock their names. On a busy machine, the slowest call
took 0.5, 0.8 and 0.7 s, against 17.2 s. The script needed `--all`, because `undelete` now returns one removal by default.

**Test.** The metadata service's `overload::few_bulk_changes_are_in_progress_at_once_and_a_small_one_passes_them`.

**Cost.** The recovery took 28 to 34 s, against 29 s. The rate of an import was not compared.
