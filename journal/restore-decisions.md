# A restore decides on positive evidence

**Conclusion.** A restore reduces each file's evidence to two states and four flags, and one table selects its content and its outcome. Coded files are
checked against the shards' indexes. The simulator runs restores against a model.

## Problem

`rebuild_record` combined a dozen Booleans, and took the absence of evidence for proof. About 40 notes in `bugs/` concern it, and six bugs were open:
a file was intact because the shards' byte totals were large enough, because some copy of it was found, or because nothing contradicted the backup.

## Designs

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How to know what became of a file? | The labels, with a doubtful outcome wherever they prove nothing | Shipping the log ahead of each `Configure`: one more flush in every first write and failover |
| How to check a coded file? | Servers list an 8-byte digest of each fragment and of each reference. The restore sorts the pages on its disk, and holds one object's digests in memory. | Byte totals, which garbage and parity defeat. Whole keys: five times the size. Lookups between servers: they have not registered, and serve nothing. |
| What about a server of 0.4.0? | The restore waits, and asks for its upgrade. The procedure restarts every server anyway. | Keeping the byte totals for it keeps two of the bugs. |
| Where does an empty or released file go when a loss may hide a later write? | To `lost+found`, like every doubtful file | A listed file that keeps its name: a job would read old bytes without an error. |
| How to notice a return to an abandoned tier? | After one abandonment, each later change of the location records itself as one. | Distrusting every change of the revision: a rotation of keys would list all empty files. |

The digests take about 0.03% of the coded bytes in the restore's directory, by calculation for 8+2 codewords of 1 MiB. No large restore was timed.

The price of the rule is that the loss of two failure domains lists all empty and all released files, and that of the tier all empty ones.

## What the simulator found

Each seed has up to three rounds of writes, truncates, conversions, releases and unlinks beside a server that is down, and restores a random backup without
up to two servers or the tier. What was absent then returns for a repeated restore. The first 150 seeds had 52 failures, most of them the simulator's own.

| Find | Cause | Fix |
|---|---|---|
| A repeated restore made an intact file `damaged`. | The first one, without the tier, dropped the file's dirty copy from the record. The second took that copy for one that the first had missed, and went back to objects that a repack had freed. | A record keeps a dirty copy that may only be hidden. Keeping a clean one as dirty was wrong too: the repetition then preferred leftovers to it. |
| A third restore hid the writes that followed the second. | The second had chosen between two histories and started a branch, so the third preferred the rejected one. | Only a restore that may lack something starts a branch, and the choice of one that has continued a branch is final. |
| One lost server made an intact coded file `damaged`. | My first version dropped only the references that a replica's own tail had replaced. A new member had replaced those of its outdated source. | Servers list the replacing extents, and the restore compares their versions. |
| A repeated restore kept a stripe lost that was never created. | The first one could not tell, and its label had the object as created. | The earlier branch's label decides, if no branch has activated the object. |
| A crash during the creation of objects made their file `outdated`, without any loss. | A member that did not exist yet counted as one that had left. | That takes a commit in the member's epoch. |
| A third restore without the tier reported the complete replicas of a rejected branch as current. | The second restore had released the file to a copy, which leaves no label. | A file in a restored branch is listed while a copy may be hidden. |
| A missed copy still led 2 of 600 seeds back to freed objects. | The choice of a branch did not ask what was left of it. | The table judges the earlier branch first, and a damaged one is not chosen. |

1,300 further seeds had three failures. Each fix has a unit test in `restore/tests.rs`.

| Find | Cause | Fix |
|---|---|---|
| A repeated restore made a file `damaged` whose restripe had just swapped. | One new object did not exist yet. The first restore lacked two servers and took it for lost, and its labels replaced all that had it as new. | If all disks report, an absent object of a fill whose start is still pending is new. |
| A restore without the tier reported an empty file as intact. | Its only replica had a label but had never been a member, so its objects counted as new. My first guess was complete replicas that an earlier restore had rejected, which is a real case too. | Both count as bypassed: objects without any history, and those of a changed file whose epoch precedes the last restore. |
| A repeated restore undid the truncate of a released file, and did not list it. | The first lacked the tier, and a read gave the file objects, whose labels outranked the manifest's. | A later truncate in the manifest lists the file, and replaces objects that provably lack it. Comparing only the backing failed, because the fill had ended. |

`--defect skip-tier-listing` and `--defect skip-index-listing` show that the checker fails.

## Limits

- A release and an unlink look alike until the copy is deleted, so a file whose unlink was that far returns with its last content.
  [Stale copies are deleted first](bugs/unlinked_file_returns_with_old_content.md). [Stale replicas are not](bugs/stale_replica_revives_unlinked_file.md).
- A file that one restore has listed can stay `outdated` in the next ones. The model requires its exact content in the
  first repetition, unless the restored cluster has continued from an older one. Later restores of the same backup can select either history, and list the file.
- The simulator does not move the tier, corrupt manifests, or write between a restore with a loss and its repetition.
