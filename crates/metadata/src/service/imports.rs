//! Answers the requests of imports.

use std::sync::Arc;
use std::time::Duration;

use stripefs_protocol::import::{
    BeginImport, ImportId, ImportPass, ImportStatus, PublishImport, SkipReason, UpdateImport,
    UpdatedDirectory, UpdatedImportEntries,
};
use stripefs_protocol::metadata::{FileError, MetadataError};

use super::Leader;
use crate::failure::{Failure, Result};
use crate::namespace::import_comparison::compare_entries;
use crate::namespace::imports::{
    ImportChange, find_unswept_import, has_written_tree, is_published, list_imports, load_import,
    refuse_request,
};
use crate::state::Change;
use crate::state::tables::IMPORTS;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the reason, if `result` is the refusal of a source's file.
fn describe_refusal(result: Result<()>) -> Result<Option<String>> {
    match result {
        Ok(()) => Ok(None),
        Err(Failure::Refused(MetadataError::File(FileError::NoSpace))) => {
            Ok(Some("its extended attributes exceed the limit of 256, or of 128 KiB".into()))
        }
        Err(Failure::Refused(MetadataError::File(error))) => Ok(Some(error.to_string())),
        Err(Failure::Refused(MetadataError::InvalidRequest(reason))) => Ok(Some(reason)),
        Err(failure) => Err(failure),
    }
}

impl Leader {
    pub async fn begin_import(&self, request: BeginImport) -> Result<ImportStatus> {
        self.controller.probe_source(&request.source).await?;
        let import: ImportId = self.commit_change(Change::Import(ImportChange::Begin(request))).await?;
        let mut imports = self.read_applied_state(list_imports).await?.into_iter();
        let removal = || MetadataError::InvalidRequest(format!("import {import} was removed")).into();
        imports.find(|status| status.pass.import == import).ok_or_else(removal)
    }

    async fn commit_import_update(&self, update: &UpdateImport) -> Result<()> {
        while !self.commit_change::<bool>(Change::Import(ImportChange::Update(update.clone()))).await? {}
        Ok(())
    }

    /// Commits only the differences.
    pub async fn update_import_entries(&self, request: UpdateImport) -> Result<UpdatedImportEntries> {
        let compare =
            |request: Arc<UpdateImport>| self.read_applied_state(move |view| compare_entries(view, &request));
        let mut request = Arc::new(request);
        let (mut differences, response) = compare(request.clone()).await?;
        let changed_count = differences.entries.len() + differences.removed_names.len();
        if changed_count == 0 {
            return Ok(response);
        }
        let mut refusals = Vec::new();
        if describe_refusal(self.commit_import_update(&differences).await)?.is_some() {
            // One file must not fail the others.
            let entries = std::mem::take(&mut differences.entries);
            self.commit_import_update(&differences).await?;
            for entry in entries {
                let (name, entries) = (entry.name.clone(), vec![entry]);
                let update = UpdateImport { entries, removed_names: Vec::new(), ..differences.clone() };
                if let Some(reason) = describe_refusal(self.commit_import_update(&update).await)? {
                    Arc::make_mut(&mut request).entries.retain(|entry| entry.name != name);
                    refusals.push((name, SkipReason::Refused(reason)));
                }
            }
        }
        let mut response = compare(request).await?.1;
        response.directory.changed_count = (changed_count - refusals.len()) as u64;
        response.skipped_names.extend(refusals);
        Ok(response)
    }

    /// For the command of release 0.5.0, which cannot report a skipped name.
    pub async fn update_import(&self, request: UpdateImport) -> Result<UpdatedDirectory> {
        let response = self.update_import_entries(request).await?;
        match response.skipped_names.first() {
            Some((name, _)) => refuse_request(format!(
                "cannot import {name:?}; the command of the cluster's release names the reason, and continues"
            )),
            None => Ok(response.directory),
        }
    }

    pub async fn publish_import(&self, PublishImport { pass }: PublishImport) -> Result<()> {
        let record = self.read_applied_state(move |view| load_import(view, pass.import)).await?;
        let change = Change::Import(ImportChange::Publish(pass, record.parent, record.name));
        let result = self.commit_change(change).await;
        // The tree's files are yet to be charged to the quotas of the directories above it.
        self.quotas.limits_changed.notify_one();
        result
    }

    pub async fn publish_restored_import(&self, import: ImportId) -> Result<()> {
        let find_pass = self.read_applied_state(move |view| {
            let number = load_import(view, import)?.last_pass;
            if !is_published(view, import)? && !has_written_tree(view, import)? {
                return refuse_request(format!(
                    "import {import} has no file of an earlier publication; run its last pass instead"
                ));
            }
            Ok(ImportPass { import, number })
        });
        self.publish_import(PublishImport { pass: find_pass.await? }).await
    }

    /// Returns whether nothing is left. It checks the whole tree before the first part, so a refusal has deleted nothing.
    pub async fn remove_import(&self, import: ImportId) -> Result<bool> {
        if !self.removable_imports.lock().contains(&import) {
            let is_written = self.read_applied_state(move |view| {
                Ok(IMPORTS.get_row(view, &import)?.is_some() && has_written_tree(view, import)?)
            });
            if is_written.await? {
                return refuse_request(format!(
                    "import {import} has files that programs may have written before a metadata restore; repeat its last pass, or run `stripefs import --publish {import}` if the source is gone"
                ));
            }
            self.removable_imports.lock().insert(import);
        }
        let result = self.commit_change(Change::Import(ImportChange::Remove(import))).await;
        if !matches!(result, Ok(false)) {
            self.removable_imports.lock().remove(&import);
        }
        result
    }

    pub async fn sweep_imports(&self) {
        let sweep = || async {
            while let Some(import) = self.read_applied_state(find_unswept_import).await? {
                self.commit_change::<bool>(Change::Import(ImportChange::Sweep(import))).await?;
            }
            Ok(())
        };
        loop {
            self.runtime.sleep(SWEEP_INTERVAL).await;
            self.retry_until_success("import sweep", sweep).await;
        }
    }
}
