//! Checks that the storage servers can read an import's source, and starts the fills of the published imports.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use stripefs_controller_state::record::tables::{FILES, IMPORT_PROGRESS, IMPORTED_FILES};
use stripefs_flow::Backoff;
use stripefs_layout::FileId;
use stripefs_protocol::import::{ImportId, ProbeSource};
use stripefs_protocol::metadata::MetadataError;

use super::{PAGE_SIZE, log_failure};
use crate::Controller;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Of one import. Each has objects and a reconciler, and most wait for the slots of background copies.
const CONCURRENT_FILL_COUNT: usize = 256;
/// A fill that has failed keeps retrying, so a source that is gone must not start one for every file.
const MAX_FAILED_FILL_COUNT: usize = 1024;
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(250));

impl Controller {
    pub async fn probe_source(&self, call: &ProbeSource) -> Result<(), MetadataError> {
        let (servers, source) = (self.list_live_servers(), String::from_utf8_lossy(&call.root));
        let source = format!("the source {source:?}");
        try_join_all(servers.iter().map(|server| self.probe_server(server, &source, call.clone())))
            .await
            .map(drop)
    }
}

pub async fn fill_imports(controller: Arc<Controller>) {
    let list_imports = || {
        let rows = controller.read_state(|view, _| IMPORT_PROGRESS.scan_rows(view, &(), None, usize::MAX));
        let rows = log_failure("list the imports", rows).unwrap_or_default().into_iter();
        let unfinished = rows.filter(|(_, progress)| progress.is_filling());
        Vec::from_iter(unfinished.map(|(import, _)| import))
    };
    loop {
        controller.runtime.sleep(PASS_INTERVAL).await;
        let imports = list_imports();
        let passes = join_all(imports.iter().map(|import| fill_import(&controller, *import)));
        let wait_for_new_import = async {
            while list_imports().iter().all(|import| imports.contains(import)) {
                controller.runtime.sleep(PASS_INTERVAL).await;
            }
        };
        // The started fills continue, and are the first that the next pass finds.
        tokio::select! {
            biased;
            results = passes => results.into_iter().for_each(|result| _ = log_failure("fill an import", result)),
            () = wait_for_new_import => {}
        }
    }
}

async fn fill_import(controller: &Arc<Controller>, import: ImportId) -> Result<(), MetadataError> {
    let (mut fills, mut failure_count, mut after) = (FuturesUnordered::new(), 0, None);
    loop {
        let read_page = controller.read_state_in_background(move |view, _| {
            IMPORTED_FILES.scan_rows(view, &import, after.as_ref(), PAGE_SIZE)
        });
        let rows = read_page.await?;
        let Some(&(last_key, ())) = rows.last() else { break };
        after = Some(last_key);
        for ((_, file), ()) in rows {
            if fills.len() == CONCURRENT_FILL_COUNT {
                failure_count += usize::from(fills.try_next().await? == Some(false));
            }
            if failure_count == MAX_FAILED_FILL_COUNT {
                return Ok(());
            }
            fills.push(fill_file(controller.clone(), file));
        }
    }
    while fills.try_next().await?.is_some() {}
    Ok(())
}

/// Returns false as soon as the fill of `file` has failed. Returns true once it has ended, or a user has limited or paused
/// it, since it would then keep its slot for days.
async fn fill_file(controller: Arc<Controller>, file: FileId) -> Result<bool, MetadataError> {
    for attempt_index in 0.. {
        let record = controller.read_state(|view, _| FILES.get_row(view, &file))?;
        let Some(record) = record.filter(|record| record.get_imported_source().is_some()) else { break };
        if record.archive.restore_error.is_some() {
            return Ok(false);
        } else if record
            .get_restore()
            .is_some_and(|fill| fill.intent.is_paused || fill.intent.bandwidth_limit.is_some())
        {
            break;
        } else if record.is_released() {
            if log_failure("start a fill", controller.start_restore(file, None).await).is_none() {
                return Ok(false);
            }
            controller.submit_demands(file, [crate::reconciler::Demand::ResumeRestore], None);
        }
        controller.runtime.sleep(POLL_BACKOFF.get_delay(attempt_index)).await;
    }
    Ok(true)
}
