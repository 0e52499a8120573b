# A restore without the tier continues old objects

**Found by.** The simulator, with `--restore --seed 9` at commit 252bc459.

**Symptom.** The third restore of one backup reports a coded file as `rebuilt`, but a read returns wrong bytes.

| Step | Events | The file's outcome |
|---|---|---|
| First restore | Two servers are lost. The restored cluster starts to repack the file. | `outdated` |
| Second restore | All servers are present. The file is then migrated, written, converted, written and released. One server crashes during the release. | `rebuilt` |
| Third restore | All servers are present, and the tier, which has the only current copy, is lost. | `rebuilt`, with wrong bytes |

**Probable cause**, from the trace and from reading. The third restore continues the object that the conversion had freed, of which the disks still have a replica.
Its findings are `objects: Current` and `can_hide_copy: true`. `Findings::decide_outcome` takes current objects as proof that the file has had no later content,
which replicas that remain from an earlier branch do not give.

**Open.** No fix was attempted. At commit 8ddb8dec, seeds 0 to 999 pass, but any change of the code changes what a seed does, so that does not show a fix.
The bug has no test yet, and was not tried on real processes.
