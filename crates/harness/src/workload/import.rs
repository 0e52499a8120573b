//! A scenario that imports a file, and compares it with a model while it is filled.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use stripefs_client::{Bytes, FileId};
use stripefs_import::Importer;
use stripefs_layout::{KIB, MIB};
use stripefs_protocol::import::{ImportId, ListImports, PublishImport, RemoveImport};
use stripefs_runtime::Runtime;
use stripefs_source_tree::PosixTree;

use super::models::compare_bytes;
use super::worker::{TestFile, Worker, convert_error};
use crate::administrator::Administrator;

const FILE_NAME: &str = "file";
const RETRY_DELAY: Duration = Duration::from_secs(5);

async fn publish_tree(
    administrator: &Administrator,
    source: &Path,
    parent: FileId,
    name: &str,
) -> Result<ImportId> {
    let (runtime, root) =
        (Runtime::from_tokio(tokio::runtime::Handle::current()), source.as_os_str().as_bytes());
    let importer = Importer::new(
        runtime,
        administrator.requests.clone(),
        Arc::new(PosixTree),
        Bytes::copy_from_slice(root),
    );
    let pass = importer.begin_pass(parent, name.as_bytes().into()).await?.pass;
    importer.run_pass(pass).await?;
    administrator.requests.call(PublishImport { pass }).await?;
    Ok(pass.import)
}

/// The import is refused if the storage servers run on other machines.
pub fn import_file(worker: &mut Worker) {
    let workload = worker.workload;
    let (number, mount_index) = (workload.allocate_number(), worker.choose_mount());
    let mut content = vec![0; worker.random.random_range(1..400 * KIB as usize)];
    worker.random.fill(&mut content[..]);
    let name = format!("import-{number}");
    let mut start_import = || {
        let get_identity = |root: &Path| {
            stripefs_fuse::control::get_file_identity(&root.join(&workload.directory)).map_err(convert_error)
        };
        let parent = worker.call_on_mount(mount_index, "getstripe", get_identity).ok()?.file;
        let (administrator, mut source) = (workload.administrator.as_ref()?, tempfile::tempdir().ok()?);
        fs::write(source.path().join(FILE_NAME), &content).ok()?;
        // A publication whose reply is lost needs the source too.
        source.disable_cleanup(true);
        let import =
            administrator.block_on(publish_tree(administrator, source.path(), parent, &name)).ok()?;
        Some((administrator, source, import))
    };
    let Some((administrator, mut source, import)) = start_import() else {
        worker.report_progress("imports refused");
        workload.wait_until(RETRY_DELAY, || false);
        return;
    };
    let file = TestFile { number, path: workload.directory.join(name).join(FILE_NAME), stripe_size: MIB };
    let mut is_linked = true;
    let _ = compare_bytes(worker, &file, content, &mut is_linked);
    if is_linked {
        worker.remove_file(&file);
    }
    let is_finished = || {
        let imports = administrator.call(ListImports).unwrap_or_default();
        imports.iter().any(|status| status.pass.import == import && status.is_finished())
    };
    if workload.wait_until(Duration::from_secs(3600), is_finished) {
        source.disable_cleanup(false);
        _ = administrator.call(RemoveImport { import });
        worker.report_progress("imports finished");
    }
}
