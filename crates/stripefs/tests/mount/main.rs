//! Tests of the mount through the kernel. They need `/dev/fuse`, and the permission tests need root.

#[allow(dead_code, reason = "the cluster tests use the rest")]
#[path = "../cluster/fixture.rs"]
mod fixture;

#[allow(dead_code, reason = "the test replaces `main`")]
#[path = "../../../client/examples/checkpoint.rs"]
mod example;

mod aborted_calls;
mod acl;
mod append_flag;
mod asynchronous_calls;
mod blocked_pages;
mod coded;
mod coherence;
mod extension;
mod find;
mod followers;
mod held_truncates;
mod helpers;
mod import;
mod inherited_files;
mod jobs;
mod late_replies;
mod locks;
mod lost_lease;
mod mapped_end;
mod mappings;
mod moved_directories;
mod outage;
mod own_calls;
mod page_reads;
mod permissions;
mod policies;
mod posix;
mod quota;
mod reply_trap;
mod ring;
mod security;
mod support;
mod system_calls;
mod threads;
mod trash;
mod uninspectable;
mod workers;
mod write_backs;
