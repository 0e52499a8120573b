# `tier extract` followed a user's symbolic link

**Found by.** An independent tester (a model).

**How it showed.** Run as root into a user's tree, it created that user's file in a private directory of root.

**Cause.** The output path was checked only as text.

**Fix.** Each directory is opened relative to its parent, without following links. Within `--output` itself, only links of root
and the caller are followed.

**Test.** `no_symbolic_link_below_the_output_is_followed`.

**Cost.** None.
