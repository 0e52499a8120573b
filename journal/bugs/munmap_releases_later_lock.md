# `munmap` released a later `fcntl` lock

**Found by.** An independent tester (a model).

**How it showed.** A thread waited for a lock while another closed a mapped descriptor of the file. The lock was granted, and vanished at the `munmap`, so two mounts held it.

**Cause.** Closing a handle released the owners whose last request had used it, even if that was the unlock of `close`.

**Fix.** A lock belongs to the handle of the last grant, and closing a handle ignores owners that have only a running request.

**Test.** `locks::release_of_a_closed_descriptor_keeps_a_later_lock`.

**Cost.** None.
