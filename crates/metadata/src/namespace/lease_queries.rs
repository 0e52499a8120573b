//! Reads what a client may cache.

use stripefs_consensus::View;
use stripefs_controller_state::get_file_summary;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{DirectoryPage, LeaseQuery, LeasedFile, Name, ReadDirectory};

use super::attributes::build_attributes;
use super::directory::get_searchable_directory;
use super::get_inode;
use super::inode::Content;
use super::queries::{find_file, read_directory};
use crate::failure::Result;

pub(crate) struct LeaseCandidate {
    pub file: LeasedFile,
    /// A restripe can change the size of a sealed file.
    pub may_be_restriped: bool,
}

impl LeaseCandidate {
    pub fn can_be_leased(&self) -> bool {
        self.file.attributes.is_exact && self.can_keep_lease()
    }

    /// The lease of a file's only writer lasts while the file is unsealed.
    pub fn can_keep_lease(&self) -> bool {
        self.file.attributes.link_count > 0 && !self.may_be_restriped
    }
}

pub(crate) fn read_candidate(view: &dyn View, name: Name, file: FileId) -> Result<LeaseCandidate> {
    let inode = get_inode(view, file)?;
    let summary = if inode.is_regular() { get_file_summary(view, file)? } else { None };
    let has_extended_attributes = inode.extended_attribute_count > 0;
    let access_acl = inode.encode_access_acl();
    let entry_count =
        if let Content::Directory { entry_count, .. } = inode.content { Some(entry_count) } else { None };
    let attributes = build_attributes(inode, summary)?;
    Ok(LeaseCandidate {
        file: LeasedFile {
            name,
            attributes,
            has_extended_attributes,
            access_acl,
            entry_count,
            is_leased: false,
        },
        may_be_restriped: summary.is_some_and(|summary| summary.has_queued_migration),
    })
}

pub(crate) fn list_lease_candidates(
    view: &dyn View,
    query: &LeaseQuery,
) -> Result<(Vec<LeaseCandidate>, Option<DirectoryPage>)> {
    let entries = match query {
        LeaseQuery::Attributes(request) => vec![(Name::default(), request.file)],
        LeaseQuery::Data(file) => vec![(Name::default(), *file)],
        LeaseQuery::Listing(request) => {
            let request = ReadDirectory { includes_attributes: false, ..request.clone() };
            return Ok((Vec::new(), Some(read_directory(view, &request)?)));
        }
        LeaseQuery::Lookup(request) => {
            find_file(view, request)?.map(|file| (request.name.clone(), file)).into_iter().collect()
        }
        LeaseQuery::Directory(request) => {
            get_searchable_directory(view, &request.user, request.directory)?;
            let page =
                read_directory(view, &ReadDirectory { includes_attributes: false, ..request.clone() })?;
            page.entries.into_iter().map(|entry| (entry.name, entry.file)).collect()
        }
    };
    let candidates = entries.into_iter().map(|(name, file)| read_candidate(view, name, file));
    Ok((candidates.collect::<Result<_>>()?, None))
}
