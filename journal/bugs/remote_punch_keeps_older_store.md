# An older store replaced a change of an unwritten component

**Found by** an independent tester (a model), for a punch. The search for the same mistake found it for a write.

**Symptom.** One mount stored through a mapping into a sparse file. Another punched or wrote those bytes, and the store replaced that change. For the first
write to a later component, that happened in three of four runs.

**Cause.** A primary makes a writer recall the dirty pages of its subscribers before the commit. A component without objects has no primary, and a new
object has no subscribers for up to 0.4 s.

**Fix.** For 3.5 s after an object's creation, an overwrite also recalls the dirty pages of the oldest object's subscribers first. A punch of a component without
objects recalls its range, and then punches the objects that the write-backs have created.

**Test.** `write_backs::remote_changes_of_an_unwritten_component_replace_older_stores`.

**Cost.** The query of those subscribers precedes a client's first write to a new component instead of following it. Such a punch takes up to four more round trips.
