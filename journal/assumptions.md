# Assumptions about libraries and the kernel

**Conclusion.** Each row was checked by reading the named source, not by a power-loss test. Two assumptions were wrong, and one
flush was missing.

## lsm-tree 3.1.14

| Assumption | Source | Outcome |
|---|---|---|
| A checkpoint is durable when `finish` returns | `tree/ingest.rs`, `table/writer/mod.rs`, `version/persist.rs`, `file.rs` | Holds. Each table, the manifest and the pointer are flushed in that order, each with its directory. |
| A compaction deletes its input only after the new manifest is durable, and after the last reader | `compaction/flavour.rs`, `table/inner.rs` | Holds. |
| A corrupt manifest is refused | `version/recovery.rs`, `tree/mod.rs` | **Wrong.** The pointer stores a checksum that recovery never reads, and recovery deletes every table that the manifest omits. `verify_manifest` now compares it first. |
| A tree without a pointer is refused | `tree/mod.rs`, `open` | **Wrong.** It becomes an empty tree. `verify_manifest` refuses it. |
| Recovery deletes old files only once the pointer is durable | `tree/mod.rs`, `recover_levels` | **No flush**, which matters after a kill between the rename and its flush. The directory is now flushed first. |
| Runs are listed newest first | `version/mod.rs`, `version/optimize.rs`, `compaction/leveled/mod.rs` | Holds for overlapping tables. |
| Sequence numbers ascend across a restart | `table/mod.rs`, `get_highest_seqno` | Holds. It includes an ingested table's offset. |
| A weak tombstone uncovers no older row | `compaction/stream.rs` | Holds, because it is written only over a key's single stored version. |
| A compaction is never cut short | `compaction/worker.rs` | Holds only because the compacting thread keeps the tree alive. After the stop signal of a dropped tree, the library would publish the partial output. |

## openraft 0.10.2

| Assumption | Source | Outcome |
|---|---|---|
| The log is purged only after the snapshot is built or installed | `engine/command.rs`, `core/sm/worker.rs` | Holds. Both calls return only when the checkpoint is durable. |
| A purge need not be flushed, and the state may be ahead of the log | `storage/helper.rs` | Holds. Start-up purges up to the state, and refuses a state that is behind the purged log. |
| A snapshot that conflicts with the log truncates it first | `engine/handler/following_handler/mod.rs` | Holds. |
| `ReadIndex` uses a heartbeat that starts after the call, and waits for the apply | `core/raft_core.rs`, `handle_get_linearizer`; `raft/mod.rs` | Holds. |
| A leader whose transfer fails does not resume its term | `proposer/leader.rs`, `engine/engine_impl.rs`, `core/raft_core.rs` | Holds. It sends no more heartbeats, and campaigns in a new term after the deadline. |
| The vote that the start-up probe adopts is the one that Raft starts with | `storage/helper.rs` | Holds. `Raft::new` reads it after the probe. |

## fuser 0.23.0 and Linux (`fs/fuse`)

| Assumption | Source | Outcome |
|---|---|---|
| An interrupt that precedes the handler's return is repeated | fuser `lib.rs` | Holds. |
| A dropped reply does not hang its caller | fuser `reply.rs` | Holds. It sends `EIO`. |
| Only direct reads name a lock owner | `file.c`, `fuse_direct_io`, `fuse_do_readfolio`, `fuse_send_readpages` | Holds. |
| A write carries the descriptor's current `O_APPEND` | `file.c`, `fuse_write_flags` | Holds. The flags of one call are not sent, as docs/user/semantics.md says. |
| Appends and writes past the cached size are serialized, and others run in parallel | `file.c`, `fuse_dio_lock` | Holds. |
| A completed write makes the kernel discard the size of a short read in flight | `file.c`, `fuse_write_update_attr`, `fuse_read_update_size` | Holds. |
| `sendfile` uses the page cache despite direct I/O | `file.c`, `fuse_splice_read` | Holds. |
| Every permission check asks for attributes, so the one that ends a creating `open` consumes the saved reply | `dir.c`, `fuse_permission` | Holds with `default_permissions` and a cache timeout of zero. The call from `may_open` was not read. |

## rustls 0.23.49 and aws-lc-rs

| Assumption | Source | Outcome |
|---|---|---|
| The extracted keys come with their sequence numbers, and only when no record is unsent | `conn.rs` | Holds. |
| A key update restarts the sequence at 0, and a key may encrypt 2^24 records | `conn/kernel.rs`, `crypto/aws_lc_rs/tls13.rs` | Holds. The update is the old key's last record. |
| Sealing appends the content, its type and the tag | aws-lc-rs `aead/unbound_key.rs` | Holds. |
