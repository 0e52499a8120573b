//! A run with `--restore-import`. The backup precedes the last pass of an import, whose files are then written, released,
//! removed and undeleted. After the restore, the source changes or fails, and the operator repeats or removes the import.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefs_client::{Error, FileError, FileId, NewFile, OpenOptions};
use stripefs_controller_state::record::tables::FILES;
use stripefs_import::{ImportError, Importer};
use stripefs_layout::Striping;
use stripefs_metadata::restore::{AbsentServers, RestoredFile};
use stripefs_protocol::import::{ImportId, PublishImport, PublishRestoredImport, RemoveImport};
use stripefs_protocol::metadata::{ArchiveAction, MetadataError};

use super::changes::{read_file, run_archive_action};
use super::model::{Loss, is_intact};
use super::{READABLE_STATE, Scenario};
use crate::Violation;
use crate::history::STRIPE_SIZE;
use crate::platform::Host;
use crate::scenario::PROGRESS_TIMEOUT;
use crate::workload::ROOT_USER;

const DESTINATION: &str = "imported";
const DIRECTORIES: [&str; 2] = ["first", "second"];
/// Keeps the source from being empty, and never changes.
const CONSTANT_PATH: &str = "constant";

struct ImportedFile {
    /// Relative to the source and the destination.
    path: String,
    id: FileId,
    content: Vec<u8>,
    /// A write has returned since the publication.
    is_written: bool,
    is_unlinked: bool,
    /// Its source has changed between the backup and the publication.
    was_rewritten: bool,
    /// Its source has changed since the publication.
    is_source_changed: bool,
}

impl ImportedFile {
    fn format_path(&self) -> String {
        format!("/{DESTINATION}/{}", self.path)
    }
}

fn report_file(file: &ImportedFile, reason: impl std::fmt::Display) -> Violation {
    Violation::WrongImport(format!("file {} at {}: {reason}", file.id, file.path))
}

impl Scenario {
    pub(super) async fn run_import_round(&mut self) -> Result<(), Violation> {
        let cluster = self.cluster.clone();
        let random = cluster.get_random();
        self.wait_for_redundancy().await?;
        if random.draw_bool(0.5) {
            let finalization = cluster.finalize_upgrade(&self.client, Duration::ZERO, || true);
            cluster.require_progress("the finalization", PROGRESS_TIMEOUT, finalization).await??;
        }
        let striping = Some(cluster.protect_striping(Striping::default()));
        self.require_success(
            "a default striping",
            self.client.set_striping(&ROOT_USER, FileId::ROOT, striping),
        )
        .await?;
        let mut files = self.create_source();
        let import = self.run_pass(false).await?.map_err(Violation::UnexpectedError)?;
        self.take_backup();
        for file in &mut files {
            match random.draw_number(0..4) {
                0 => (file.content, file.was_rewritten) = (self.write_source(&file.path), true),
                1 => cluster.source.set_access_time(&file.path, 1),
                _ => {}
            }
        }
        self.run_pass(true).await?.map_err(Violation::UnexpectedError)?;
        for file in &mut files {
            self.require_success("a change of an imported file", self.change_imported_file(file)).await?;
        }
        cluster.sleep_randomly(1.0..20_000.0).await;
        cluster.crash_all_hosts();

        let loss = Loss { server_count: *random.choose_item(&[0, 0, 1, 2]), has_lost_tier: false };
        let lost = self.list_server_names(&self.draw_server_indexes(loss.server_count));
        let absent = AbsentServers { lost, ..AbsentServers::default() };
        let report = cluster.restore_metadata(self.backups[0].clone(), absent, false).await?;
        self.restart_client();
        self.change_source(&mut files);
        let has_written_tree = files.iter().any(|file| {
            let keeps_name =
                |restored: &RestoredFile| restored.old_path.is_none() && restored.new_path.is_none();
            file.is_written && !file.is_unlinked && report.get(&file.id).is_some_and(keeps_name)
        });
        self.publish_again(import, &files, has_written_tree).await?;
        for file in files.iter().filter(|file| !file.is_unlinked) {
            self.check_imported_file(file, &report, loss).await?;
        }
        Ok(())
    }

    fn write_source(&self, path: &str) -> Vec<u8> {
        let random = self.cluster.get_random();
        let size = if random.draw_bool(0.15) { 0 } else { random.draw_number(1..=2 * STRIPE_SIZE as usize) };
        let content = vec![random.draw_number(1..128); size];
        self.cluster.source.write_file(path, content.clone());
        content
    }

    fn create_source(&self) -> Vec<ImportedFile> {
        let (source, random) = (&self.cluster.source, self.cluster.get_random());
        source.write_file(CONSTANT_PATH, Vec::new());
        DIRECTORIES.into_iter().for_each(|path| source.create_file(path, NewFile::Directory));
        let create_file = |index| {
            let path = format!("{}/{index}", random.choose_item(&DIRECTORIES));
            let content = self.write_source(&path);
            if random.draw_bool(0.2) {
                source.link_file(&path, &format!("link-{index}"));
            }
            let (id, [is_written, is_unlinked, was_rewritten, is_source_changed]) = Default::default();
            ImportedFile { path, id, content, is_written, is_unlinked, was_rewritten, is_source_changed }
        };
        (0..random.draw_number(2..=8)).map(create_file).collect()
    }

    /// Returns the reason if the command would fail. Like that, it publishes only after a pass without failures.
    async fn run_pass(&self, publishes: bool) -> Result<Result<ImportId, String>, Violation> {
        let (cluster, administration) = (&self.cluster, self.client.get_administration());
        let (runtime, source) =
            (cluster.get_process(Host::Administrator).get_runtime(), Arc::new(cluster.source.clone()));
        let importer = Importer::new(runtime, administration.clone(), source, "/old".into());
        let run_calls = async {
            let pass = loop {
                match importer.begin_pass(FileId::ROOT, DESTINATION.as_bytes().into()).await {
                    // A storage server has not answered the probe.
                    Err(ImportError::Cluster(_)) => cluster.sleep_randomly(100.0..1000.0).await,
                    result => break result?.pass,
                }
            };
            if let Some((path, reason)) = importer.run_pass(pass).await?.failures.first_paths.pop() {
                return Err(ImportError::Source(std::io::Error::other(format!("{path:?}: {reason}"))));
            } else if publishes {
                administration.call(PublishImport { pass }).await?;
            }
            Ok(pass.import)
        };
        let result = cluster.require_progress("a pass of the import", PROGRESS_TIMEOUT, run_calls).await?;
        Ok(result.map_err(|error| error.to_string()))
    }

    async fn change_imported_file(&self, file: &mut ImportedFile) -> Result<(), Error> {
        let (random, client, path) = (self.cluster.get_random(), &self.client, file.format_path());
        file.id = client.resolve_path(&ROOT_USER, &path).await?;
        if random.draw_bool(0.75) {
            let handle = client.open_path(&ROOT_USER, &path, &OpenOptions::for_writing()).await?;
            let (offset, data) =
                (random.draw_number(0..=file.content.len()), vec![random.draw_number(128..=u8::MAX); 100]);
            handle.write_at(offset as u64, data.clone().into()).await?;
            handle.close().await?;
            file.content.resize(file.content.len().max(offset + data.len()), 0);
            file.content[offset..offset + data.len()].copy_from_slice(&data);
            file.is_written = true;
        }
        if random.draw_bool(0.4) {
            run_archive_action(client, file.id, ArchiveAction::Archive).await?;
            run_archive_action(client, file.id, ArchiveAction::Release).await?;
        }
        if random.draw_bool(0.3) {
            client.remove_path(&ROOT_USER, &path).await?;
            self.cluster.sleep_randomly(1.0..3000.0).await;
            let (parent, name) = path.rsplit_once('/').unwrap_or_default();
            let (parent, entries) =
                (client.resolve_path(&ROOT_USER, parent).await?, vec![(file.id, name.as_bytes().into())]);
            file.is_unlinked = random.draw_bool(0.3)
                || match client.undelete_files(&ROOT_USER, parent, entries).await {
                    // The retention is short, and a file with another link does not enter the trash.
                    Err(Error::File(FileError::NotFound)) => true,
                    result => result.map(|()| false)?,
                };
            let event = if file.is_unlinked { "Unlinked" } else { "Undeleted" };
            self.cluster.recorder.count_event("restored import", format_args!("{event}"));
        }
        Ok(())
    }

    fn change_source(&self, files: &mut [ImportedFile]) {
        let (source, random) = (&self.cluster.source, self.cluster.get_random());
        for file in files.iter_mut().filter(|_| random.draw_bool(0.4)) {
            file.is_source_changed = true;
            match random.draw_number(0..4) {
                0 => source.change_file(&file.path, |file| file.inode.mode = 0o444),
                1 => _ = self.write_source(&file.path),
                2 => source.remove_tree(&file.path),
                _ => source.create_file(&file.path, NewFile::Directory),
            }
        }
        if random.draw_bool(0.3) {
            source.remove_tree(DIRECTORIES[0]);
            let removed_files = files.iter_mut().filter(|file| file.path.starts_with(DIRECTORIES[0]));
            removed_files.for_each(|file| file.is_source_changed = true);
        }
    }

    /// The steps before the publication must fail.
    async fn publish_again(
        &self,
        import: ImportId,
        files: &[ImportedFile],
        has_written_tree: bool,
    ) -> Result<(), Violation> {
        let (cluster, administration) = (&self.cluster, self.client.get_administration());
        let (source, random) = (&cluster.source, cluster.get_random());
        let require_failure = |step: &str, has_failed: bool| {
            cluster.recorder.count_event("restored import", format_args!("{step}"));
            if has_failed {
                Ok(())
            } else {
                Err(Violation::WrongImport(format!("the step {step} has succeeded")))
            }
        };
        if random.draw_bool(0.3) {
            let mount_source = source.unmount_tree();
            if random.draw_bool(0.5) {
                source.write_file("covered", Vec::new());
            }
            require_failure("UnmountedPass", self.run_pass(true).await?.is_err())?;
            mount_source();
        }
        let unchanged_file = files.iter().find(|file| !file.is_source_changed);
        if let Some(file) = unchanged_file
            && random.draw_bool(0.3)
        {
            source.set_unreadable_path(Some(&file.path));
            require_failure("UnreadablePass", self.run_pass(true).await?.is_err())?;
            source.set_unreadable_path(None);
        }
        if has_written_tree && random.draw_bool(0.3) {
            let result = administration.call(RemoveImport { import }).await;
            require_failure(
                "Removal",
                matches!(result, Err(Error::Metadata(MetadataError::InvalidRequest(_)))),
            )?;
        }
        if has_written_tree && files.iter().all(|file| !file.was_rewritten) && random.draw_bool(0.4) {
            cluster.recorder.count_event("restored import", format_args!("PublicationWithoutPass"));
            return self
                .require_success("a publication", administration.call(PublishRestoredImport { import }))
                .await;
        }
        self.run_pass(true).await?.map(drop).map_err(Violation::UnexpectedError)
    }

    /// A file has its name and its content, unless the restore has listed it with a valid reason.
    async fn check_imported_file(
        &self,
        file: &ImportedFile,
        report: &BTreeMap<FileId, RestoredFile>,
        loss: Loss,
    ) -> Result<(), Violation> {
        if !file.is_written && file.is_source_changed {
            return Ok(());
        }
        let listed = report
            .get(&file.id)
            .filter(|restored| restored.old_path.is_some() || restored.new_path.is_some());
        // A file that the last pass has created is newer than the backup.
        let is_new = file.was_rewritten
            && FILES.get_row(&self.backups[0].state, &file.id).expect(READABLE_STATE).is_none();
        let mut path = file.format_path();
        match listed {
            Some(restored) if !is_intact(restored.outcome) => {
                self.cluster.recorder.count_event("restored import", format_args!("Doubtful"));
                return self.check_doubtful_file(file, restored, loss).await;
            }
            Some(RestoredFile { new_path: Some(new_path), .. }) if is_new => {
                path = String::from_utf8_lossy(new_path).into()
            }
            Some(restored) => return Err(report_file(file, format_args!("it is listed as {restored:?}"))),
            // All of its copies may be lost.
            None if is_new && file.is_written && loss.exceeds_redundancy() => return Ok(()),
            None => {}
        }
        let read =
            async { read_file(&self.client, self.client.resolve_path(&ROOT_USER, &path).await?).await };
        match self.cluster.require_progress("a read of an imported file", PROGRESS_TIMEOUT, read).await? {
            Ok(content) if content == file.content => {
                let event = if file.is_written && file.is_source_changed { "Kept" } else { "Intact" };
                self.cluster.recorder.count_event("restored import", format_args!("{event}"));
                Ok(())
            }
            Ok(content) => {
                Err(report_file(file, format_args!("its {} bytes are not the last ones", content.len())))
            }
            Err(error) => {
                // An unfinished fill needs the source that it had.
                let record = self.cluster.list_file_records().remove(&file.id);
                let needs_source = record.is_some_and(|record| {
                    record.get_imported_source().is_some() && !record.objects.is_empty()
                });
                if needs_source
                    && file.is_source_changed
                    && !matches!(error, Error::File(FileError::NotFound))
                {
                    return Ok(());
                }
                Err(report_file(file, format_args!("{error:?}")))
            }
        }
    }

    async fn check_doubtful_file(
        &self,
        file: &ImportedFile,
        restored: &RestoredFile,
        loss: Loss,
    ) -> Result<(), Violation> {
        if !loss.exceeds_redundancy() && file.is_written {
            return Err(report_file(file, format_args!("it is {:?} after {loss:?}", restored.outcome)));
        }
        let Some(new_path) = &restored.new_path else { return Ok(()) };
        let old_file = self.client.resolve_path(&ROOT_USER, file.format_path()).await.ok();
        let new_path = String::from_utf8_lossy(new_path).into_owned();
        if self.client.resolve_path(&ROOT_USER, new_path).await.ok() != Some(file.id) {
            Err(report_file(file, "it has left lost+found"))
        } else if restored.old_path.is_some() && !file.is_source_changed && old_file.is_some() {
            Err(report_file(file, "it is in lost+found, but its name has a file again"))
        } else {
            Ok(())
        }
    }
}
