//! Imports a tree during faults, and compares its files with a model while they are filled.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_client::{Client, Error, File, FileId, NewFile, OpenOptions};
use stripefs_import::{ImportError, Importer};
use stripefs_protocol::import::{ImportId, ListImports, PublishImport, RemoveImport};

use crate::history::STRIPE_SIZE;
use crate::platform::Host;
use crate::workload::{ROOT_USER, Workload};
use crate::{Defect, Violation};

const MAX_SIZE: usize = 5 * STRIPE_SIZE as usize;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const DESTINATION: &str = "imported";
/// Its source changes after the publication.
const CHANGED_FILE_INDEX: usize = 0;
const ETIMEDOUT: i32 = 110;

struct ImportedFile {
    handle: File,
    /// `None` after a change has failed.
    content: Option<Vec<u8>>,
}

pub(crate) struct ImportRound<'a> {
    pub workload: &'a Workload,
    pub client: &'a Client,
}

fn format_source_path(index: usize) -> String {
    format!("directory/{index}")
}

impl ImportRound<'_> {
    /// Writes a file with a few holes.
    fn write_source(&self, index: usize) -> Vec<u8> {
        let cluster = &self.workload.cluster;
        let (random, mut content) = (cluster.get_random(), Vec::new());
        for _ in 0..random.draw_number(1..=4) {
            let byte = if random.draw_bool(0.3) { 0 } else { random.draw_number(1..=u8::MAX) };
            content.resize(content.len() + random.draw_number(1..=MAX_SIZE / 4), byte);
        }
        cluster.source.write_file(&format_source_path(index), content.clone());
        content
    }

    /// Returns the contents of the files.
    async fn publish_tree(&self) -> Result<(ImportId, Vec<Vec<u8>>), ImportError> {
        let (cluster, administration) = (&self.workload.cluster, self.client.get_administration());
        let (random, runtime) =
            (cluster.get_random(), cluster.get_process(Host::Administrator).get_runtime());
        let importer =
            Importer::new(runtime, administration.clone(), Arc::new(cluster.source.clone()), "/old".into());
        cluster.source.remove_tree("directory");
        cluster.source.create_file("directory", NewFile::Directory);
        let mut contents =
            Vec::from_iter((0..random.draw_number(2..=5)).map(|index| self.write_source(index)));
        loop {
            cluster.sleep_randomly(1.0..1000.0).await;
            let pass = match importer.begin_pass(FileId::ROOT, DESTINATION.as_bytes().into()).await {
                // A storage server has not answered the probe.
                Err(_) if !self.workload.is_stopping.load(Relaxed) => continue,
                result => result?.pass,
            };
            importer.run_pass(pass).await?;
            if random.draw_bool(0.5) {
                administration.call(PublishImport { pass }).await?;
                return Ok((pass.import, contents));
            }
            let index = random.draw_number(0..contents.len());
            contents[index] = self.write_source(index);
        }
    }

    fn change_source(&self) {
        let (cluster, path) = (&self.workload.cluster, format_source_path(CHANGED_FILE_INDEX));
        cluster.source.change_file(&path, |file| {
            file.content.iter_mut().for_each(|byte| *byte = !*byte);
            if cluster.defect == Some(Defect::HideSourceChange) {
                file.inode.version.change_time = file.inode.version.modification_time;
            }
        });
    }

    /// Returns the error of a failed read, but a violation for wrong bytes.
    async fn check_content(file: &ImportedFile) -> Result<Result<(), Error>, Violation> {
        let Some(expected) = &file.content else { return Ok(Ok(())) };
        match file.handle.read_at(0, 2 * MAX_SIZE).await {
            Ok(actual) if actual != expected[..] => Err(Violation::WrongImport(format!(
                "file {} has {} bytes instead of {}, and its first wrong offset is {:?}",
                file.handle.get_id(),
                actual.len(),
                expected.len(),
                actual.iter().zip(expected).position(|(actual, expected)| actual != expected)
            ))),
            result => Ok(result.map(drop)),
        }
    }

    /// The faults can fail any call, for example by hiding a disk.
    async fn access_file(&self, file: &mut ImportedFile) -> Result<(), Violation> {
        let random = self.workload.cluster.get_random();
        let offset = random.draw_number(0..MAX_SIZE);
        let (length, byte) = (random.draw_number(1..=MAX_SIZE / 4), random.draw_number(1..=u8::MAX));
        match random.draw_number(0..6) {
            0 => {
                let result = file.handle.set_size(offset as u64).await;
                file.content.take_if(|_| result.is_err());
                file.content.iter_mut().for_each(|content| content.resize(offset, 0));
            }
            1 | 2 => {
                let result = file.handle.write_at(offset as u64, vec![byte; length].into()).await;
                file.content.take_if(|_| result.is_err());
                if let Some(content) = &mut file.content {
                    content.resize(content.len().max(offset + length), 0);
                    content[offset..offset + length].fill(byte);
                }
            }
            _ => _ = Self::check_content(file).await?,
        }
        Ok(())
    }

    /// Ends some time after the faults, and leaves no file.
    pub async fn run_round(&self) -> Result<(), Violation> {
        self.run_calls().await.map_err(|error| match error.downcast() {
            Ok(violation) => *violation,
            Err(error) => Violation::UnexpectedError(format!("an import: {error:?}")),
        })
    }

    async fn run_calls(&self) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let (cluster, administration) = (&self.workload.cluster, self.client.get_administration());
        let random = cluster.get_random();
        let (import, contents) = self.publish_tree().await?;
        let (mut files, directory) = (Vec::new(), format!("/{DESTINATION}/directory"));
        for (index, content) in contents.into_iter().enumerate() {
            let path = format!("{directory}/{index}");
            let handle = self.client.open_path(&ROOT_USER, path, &OpenOptions::for_writing()).await?;
            files.push(ImportedFile { handle, content: Some(content) });
        }
        cluster.sleep_randomly(1.0..2000.0).await;
        self.change_source();
        while !self.workload.is_stopping.load(Relaxed) {
            let interrupt_source = async {
                cluster.source.set_read_error(random.draw_bool(0.3).then_some(ETIMEDOUT));
                cluster.sleep_randomly(1.0..2000.0).await;
                cluster.source.set_read_error(None);
            };
            let index = random.draw_number(0..files.len());
            futures::future::join(self.access_file(&mut files[index]), interrupt_source).await.0?;
        }
        let changed = &mut files[CHANGED_FILE_INDEX];
        if Self::check_content(changed).await?.is_err() {
            cluster.recorder.count_event("import", format_args!("ChangedSource"));
        }
        changed.handle.set_size(0).await?;
        changed.content = Some(Vec::new());
        while !administration.call(ListImports).await?.iter().all(|status| status.is_finished()) {
            cluster.executor.sleep(POLL_INTERVAL).await;
        }
        cluster.source.remove_tree("directory");
        for (index, file) in files.iter().enumerate() {
            Self::check_content(file).await??;
            // It reports a write that has failed during the faults.
            _ = file.handle.close().await;
            self.client.remove_path(&ROOT_USER, format!("{directory}/{index}")).await?;
        }
        self.client.remove_path(&ROOT_USER, directory).await?;
        self.client.remove_path(&ROOT_USER, format!("/{DESTINATION}")).await?;
        while !administration.call(RemoveImport { import }).await? {}
        cluster.recorder.count_event("import", format_args!("Finished"));
        Ok(())
    }
}
