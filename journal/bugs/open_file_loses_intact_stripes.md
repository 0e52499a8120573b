# An unsealed file with a lost object loses its intact stripes (open)

**Found by.** A model, in the source.

**Symptom.** Both servers of one object were killed and removed while its file was open for writing. After the close, a read of another object got `EIO`.

**Cause.** A seal needs the size and time of every object, and no client gets the layout before its end. A change that begins before the leader
detects the failure has the same effect.

**Fix.** None was built. Only the lost object knows whether it has extended the file, so a seal without it would record a guessed size.
Postponing the seal would not help: while the writer kept the file open, `stat` and `open` on another mount got `EIO` too.

**Test.** The expected-failure test `open_file_loses_intact_stripes`.
