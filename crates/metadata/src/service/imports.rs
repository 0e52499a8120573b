//! Answers the requests of imports.

use std::sync::Arc;
use std::time::Duration;

use stripefs_protocol::import::{
    BeginImport, ImportId, ImportStatus, PublishImport, UpdateImport, UpdatedDirectory,
};
use stripefs_protocol::metadata::MetadataError;

use super::Leader;
use crate::failure::Result;
use crate::namespace::import_entries::compare_entries;
use crate::namespace::imports::{ImportChange, find_unswept_import, list_imports, load_import};
use crate::state::Change;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

impl Leader {
    pub async fn begin_import(&self, request: BeginImport) -> Result<ImportStatus> {
        self.controller.probe_source(&request.source).await?;
        let import: ImportId = self.commit_change(Change::Import(ImportChange::Begin(request))).await?;
        let mut imports = self.read_applied_state(list_imports).await?.into_iter();
        let removal = || MetadataError::InvalidRequest(format!("import {import} was removed")).into();
        imports.find(|status| status.pass.import == import).ok_or_else(removal)
    }

    /// Commits only the differences.
    pub async fn update_import(&self, request: UpdateImport) -> Result<UpdatedDirectory> {
        let request = Arc::new(request);
        let compare = || {
            let request = request.clone();
            self.read_applied_state(move |view| compare_entries(view, &request))
        };
        let (differences, response) = compare().await?;
        let changed_count = (differences.entries.len() + differences.removed_names.len()) as u64;
        if changed_count == 0 {
            return Ok(response);
        }
        while !self.commit_change::<bool>(Change::Import(ImportChange::Update(differences.clone()))).await? {}
        Ok(UpdatedDirectory { changed_count, ..compare().await?.1 })
    }

    pub async fn publish_import(&self, PublishImport { pass }: PublishImport) -> Result<()> {
        let record = self.read_applied_state(move |view| load_import(view, pass.import)).await?;
        self.commit_change(Change::Import(ImportChange::Publish(pass, record.parent, record.name))).await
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
