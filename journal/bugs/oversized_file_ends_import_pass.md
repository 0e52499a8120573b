# One oversized file ends the pass of an import

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A source file with 300 extended attributes ended each pass with "no space is left in the cluster". So did one above 1 EiB, with another message.

**Cause.** One refused entry failed its whole command.

**Fix.** The leader then commits the entries one by one, and the command lists the refused ones with its other failures.

**Test.** `files_beyond_a_limit_are_listed_and_fail_no_other`.
