//! Looks up each codeword that an object references in the indexes of the shards that have reported.

use stripefs_consensus::{StoreError, Table, Transaction};
use stripefs_controller_state::restore::FileEvidence;
use stripefs_layout::{FileId, ReplicaId};
use stripefs_protocol::inventory::{CodedExtent, IndexContent, IndexPage};

const PAGES_PER_SCAN: usize = 64;

/// The owner and the kind of the content, and then the replica and the number of the page.
type PageKey = ((u64, u8), (u64, u64));

/// Puts the fragments of each owner before its references, so that only one owner's are in memory at a time. It is empty
/// when a restore ends.
pub(super) const INDEX_PAGES: Table<(FileId, PageKey), IndexContent> = Table::new(220);

pub(super) fn store_page(transaction: &mut dyn Transaction, page: &IndexPage) {
    let kind = match page.content {
        IndexContent::Fragments(_) => 0,
        IndexContent::References(_) => 1,
        IndexContent::Overwrites(_) => 2,
    };
    let key = ((page.owner.0, kind), (page.replica.0, page.number));
    INDEX_PAGES.put_row(transaction, &(page.file, key), &page.content);
}

/// Adds the undecodable extents of `file` to `evidence`, and deletes its pages.
pub(super) fn check_references(
    transaction: &mut dyn Transaction,
    file: FileId,
    evidence: &mut FileEvidence,
) -> Result<(), StoreError> {
    let (mut digests, mut last_key) = (Vec::new(), None);
    loop {
        let pages = INDEX_PAGES.scan_rows(transaction, &file, last_key.as_ref(), PAGES_PER_SCAN)?;
        let is_last_scan = pages.len() < PAGES_PER_SCAN;
        for (key @ (_, ((owner, kind), (replica, _))), content) in pages {
            INDEX_PAGES.delete_row(transaction, &key);
            match last_key.replace(key) {
                Some((_, ((last_owner, _), _))) if last_owner != owner => digests.clear(),
                Some((_, ((_, last_kind), _))) if last_kind != kind => digests.sort_unstable(),
                _ => {}
            }
            let replica = ReplicaId(replica);
            match content {
                _ if !evidence.has_replica(replica) => {}
                IndexContent::Fragments(fragments) => digests.extend(fragments),
                IndexContent::References(extents) => {
                    for CodedExtent { version, data_count, fragments } in extents {
                        let found = fragments.iter().filter(|digest| digests.binary_search(digest).is_ok());
                        if found.count() < data_count.into() {
                            evidence.undecodable_extents.entry(replica).or_default().push(version);
                        }
                    }
                }
                // They follow all references.
                IndexContent::Overwrites(_) if evidence.undecodable_extents.is_empty() => {}
                IndexContent::Overwrites(extents) => {
                    evidence.overwrites.entry(replica).or_default().extend(extents)
                }
            }
        }
        if is_last_scan {
            return Ok(());
        }
    }
}
