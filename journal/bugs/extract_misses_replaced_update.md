# `tier extract` missed an update that was replaced during its listing

**Found by.** An independent tester (a model).

**How it showed.** With a slow directory tier and one concurrent `chmod`, a truncated released file was extracted with its archived size and mode, and exit status 0.

**Cause.** `object_store` omits an entry that vanishes between `readdir` and its `stat`, so the listing had neither the old update nor the new one.

**Fix.** A directory tier's listing also has the subdirectories of a plain `readdir`. The updates are listed again until none is missing, or the same ones are missing twice in a row. If ten listings find no update, the command fails.

**Test.** `a_listing_has_a_replaced_directory_or_its_replacement`.

**Cost.** Each listing reads the directory twice.
