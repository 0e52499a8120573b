# The scrub verifies the oldest data first, by a deadline

## The problem

An independent tester (a model) rotated checkpoints at 96 MiB/s on 7 targets. A pass listed replicas by ascending ID until a page was
empty, at a constant 16 MiB/s, so it followed the new checkpoints and never returned. A bad block of an old 4+1 file stayed, and one lost disk
then gave `EIO`, in 3 of 3 runs. Without new data a pass over 17 TB would have taken 21 days, and a restart began at a random replica.

## Order and pace

The rates are calculated, for 17 TB of 8+2 data on a disk and 14 days. A target is charged 1.8 times its stored bytes, since it also follows the
references of its primaries.

| Option | Charged rate | Result |
|---|--:|---|
| Passes by ID that end at the last replica of their start, each lasting one period | 25 MB/s | My first plan. It misses the deadline: a replica that is created just after one pass begins is the last of the next, at an age of two periods. |
| The same, two passes in each period with a margin of 1/8 | 58 MB/s | Correct. A hard disk would serve the scrub for a third of its time or more. |
| A time in each replica's row | 29 MB/s | It changes the index, which the previous release must read after a rollback, and writes a row for each replica. |
| **Up to 128 marks, each a position and a time; the oldest section first** | 29 MB/s | Chosen. The marks fit in one block of a file that the previous release ignores. |

A pass lasts 1/32 of the period at most. It first reads the index to sum the bytes of each section, and takes the lowest rate that meets
all deadlines. Replicas and bytes that are added later belong to a new section, which is the youngest. The rate has a minimum of 16 MiB/s, so
small disks are verified as often as before.

- A position includes the offset, because a replica of 1 TB takes 17 hours at the minimum rate. A replica that is read in the order of its
  log has no such offset, and starts again after a restart.
- An object whose codewords cannot be checked is skipped, and counts as verified. Keeping its old time would split a section for each such object. Merging
  those would make their neighbours overdue for good. The checksums of its fragments are still verified by their shards.
- The first version waited for its rate beyond the end of a pass. With a minimum rate near zero, a file that grew after the pass's start
  made one wait last a whole period, and a test measured an age of 641 s in a period of 640 s under one of four placements.
- The times are of the wall clock, since they outlast a reboot. A step back postpones a section by one period at most.

The collection of orphans and the search for files to repack had the same cursor without an end. Each now ends at the last ID of its start.

## Shared codewords

`mirror verify` read a shared codeword for each of its records: 51 bytes for each byte of a file of 47,008-byte records. The scrub read it only for
the record with its first byte, so never once that was overwritten. No object knows where the other records of a codeword are.

| Option, compared on paper | Why not |
|---|---|
| Each record verifies its own share of every fragment | The shares of overwritten records are never read, and a fragment's checksum covers all of it. |
| The record with a byte that changes in each pass reads the codeword | A codeword with one live record of 45 is read in one pass of 45. |
| A shard remembers what it has served to a verification | About 7 million entries for each target, and a restart loses them. |
| A primary verifies the codeword when it overwrites the first byte | Later damage is not found, and a crash loses the work. |

So both read each codeword through its first byte, and then list the file's shared records to find the codewords without one. The scrub of the file's
first shard does that. The list passes through the leader at about 25 bytes a record, and the search keeps an entry for each codeword in memory. It
starts again after a restart.

## Results

The tester's scripts ran unchanged, once each, with a debug build on three CPUs.

| Script | 0.4.0, from the tester | Now |
|---|---|---|
| Rotating checkpoints at 96 MiB/s | The block is not found in 8 intervals, and the file is lost | Found after 4 intervals; the file is intact |
| `mirror verify` of 757 MiB in records of 47,008 bytes | 51 bytes read per byte, 65 s on two CPUs | 1.3 bytes per byte, 1.9 s |
