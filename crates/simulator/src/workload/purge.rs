//! Uses files at intervals around the age of a purge, which must not take one within that age of a use.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_client::{AttributeChanges, Client, Error, FileError, FileId, NewFile, RenameMode};
use stripefs_protocol::metadata::{
    AddPolicy, MetadataError, PolicyAction, PolicyRule, RemovePolicy, RunPolicy,
};

use crate::Violation;
use crate::cluster::Cluster;
use crate::workload::{READ_MASK, READ_WRITE_MASK, ROOT_USER, Workload};

/// Of the rule, and of its directory.
const POLICY_NAME: &str = "purged";
/// Of the file's directory, which is in the rule's directory or in the root.
const DIRECTORY_NAME: &[u8] = b"purged-or-spared";
const FILE_NAME: &[u8] = b"file";
const AGE: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug)]
enum Use {
    Chmod,
    Open,
    Restore,
    /// Out of the tree, or back.
    MoveDirectory,
}

struct State {
    file: FileId,
    /// On the simulation's clock. The file must have its name until then.
    protection_end: Duration,
    is_in_tree: bool,
    is_rule_removed: bool,
}

/// One rule, and one file that is undeleted or replaced after each purge.
pub(crate) struct PurgeModel {
    cluster: Arc<Cluster>,
    tree: FileId,
    directory: FileId,
    state: Mutex<State>,
}

fn allow_purge<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::File(FileError::NotFound | FileError::StaleHandle)) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn build_rule(directory: FileId, action: PolicyAction, age: Duration) -> PolicyRule {
    let age_seconds = age.as_secs() as u32;
    let (uid, size, name_pattern, pool) = Default::default();
    PolicyRule { directory, action, age_seconds, interval_seconds: 1, uid, size, name_pattern, pool }
}

/// Ends the suspension by a restore. The backup may lack the rule.
pub(crate) async fn resume_policy(client: &Client, name: &str) -> Result<(), Error> {
    match client.get_administration().call_with_id(|id| RunPolicy { id, name: name.into() }).await {
        Err(Error::Metadata(MetadataError::InvalidRequest(_))) => Ok(()),
        result => result.map(drop),
    }
}

async fn create_file(client: &Client, directory: FileId) -> Result<FileId, Error> {
    let new_file = NewFile::Regular { striping: None };
    Ok(client.create_entry(&ROOT_USER, directory, FILE_NAME, 0o644, new_file).await?.file)
}

/// Every client that is passed to its methods must wait forever.
impl PurgeModel {
    pub async fn create(cluster: &Arc<Cluster>, client: &Client) -> Result<Self, Error> {
        let create_directory =
            |parent, name| client.create_entry(&ROOT_USER, parent, name, 0o755, NewFile::Directory);
        let tree = create_directory(FileId::ROOT, POLICY_NAME.as_bytes()).await?.file;
        let directory = create_directory(tree, DIRECTORY_NAME).await?.file;
        let protection_end = cluster.executor.get_time() + AGE;
        let file = create_file(client, directory).await?;
        let rule = build_rule(tree, PolicyAction::Purge, AGE);
        client
            .get_administration()
            .call_with_id(|id| AddPolicy { id, name: POLICY_NAME.into(), rule })
            .await?;
        let state = State { file, protection_end, is_in_tree: true, is_rule_removed: false }.into();
        Ok(Self { cluster: cluster.clone(), tree, directory, state })
    }

    async fn find_file(&self, client: &Client) -> Result<Option<FileId>, Error> {
        let result = client.look_up_name(&ROOT_USER, self.directory, FILE_NAME).await;
        Ok(allow_purge(result)?.map(|attributes| attributes.file))
    }

    fn report_violation(&self, description: &str) {
        let file = self.state.lock().file;
        self.cluster.recorder.report_violation(Violation::WrongPurge(format!("file {file} {description}")));
    }

    /// Follows a use at `start_time` or later, after which the file has had its name.
    fn protect_file(&self, start_time: Duration) {
        let state = &mut *self.state.lock();
        let is_selectable = state.is_in_tree && !state.is_rule_removed;
        state.protection_end = if is_selectable { start_time + AGE } else { Duration::MAX };
    }

    /// If the file was purged, checks the reason, and gives its name a file again.
    async fn check_file(&self, client: &Client) -> Result<(), Error> {
        if self.find_file(client).await?.is_some() {
            return Ok(());
        }
        let (file, start_time) = (self.state.lock().file, self.cluster.executor.get_time());
        self.cluster.recorder.count_event("purge", format_args!("Checked"));
        if start_time < self.state.lock().protection_end {
            self.report_violation("was used within the age, or no rule applies to it");
        }
        if allow_purge(client.open_file(&ROOT_USER, file, READ_WRITE_MASK).await)?.is_some() {
            self.report_violation("was opened for writing without a name");
        }
        let undelete = client.undelete_files(&ROOT_USER, self.directory, vec![(file, FILE_NAME.into())]);
        if allow_purge(undelete.await)?.is_none() {
            self.state.lock().file = create_file(client, self.directory).await?;
        }
        self.protect_file(start_time);
        Ok(())
    }

    async fn watch_file(&self, client: &Client, duration: Duration) -> Result<(), Error> {
        let end_time = self.cluster.executor.get_time() + duration;
        while self.cluster.executor.get_time() < end_time {
            self.cluster.executor.sleep(POLL_INTERVAL).await;
            self.check_file(client).await?;
        }
        Ok(())
    }

    async fn move_directory(&self, client: &Client) -> Result<(), Error> {
        let (start_time, was_in_tree) = (self.cluster.executor.get_time(), self.state.lock().is_in_tree);
        let (source, destination) =
            if was_in_tree { (self.tree, FileId::ROOT) } else { (FileId::ROOT, self.tree) };
        client
            .rename_entry(
                &ROOT_USER,
                source,
                DIRECTORY_NAME,
                destination,
                DIRECTORY_NAME,
                RenameMode::Replace,
            )
            .await?;
        self.state.lock().is_in_tree = !was_in_tree;
        if !was_in_tree || self.find_file(client).await?.is_some() {
            self.protect_file(start_time);
        }
        Ok(())
    }

    async fn use_file(&self, client: &Client) -> Result<(), Error> {
        let random = self.cluster.get_random();
        let (file, start_time) = (self.state.lock().file, self.cluster.executor.get_time());
        let kind = *random.choose_item(&[Use::Chmod, Use::Open, Use::Restore, Use::MoveDirectory]);
        tracing::warn!("{kind:?} of file {file}");
        let result = match kind {
            Use::Chmod => {
                let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
                client.set_attributes(&ROOT_USER, file, changes, false).await.map(drop)
            }
            Use::Restore => client.start_restore(file, None).await,
            Use::MoveDirectory => return self.move_directory(client).await,
            // A leader change can lose the access time, so the file is protected only until its close.
            Use::Open => {
                if let Some(_handle) = allow_purge(client.open_file(&ROOT_USER, file, READ_MASK).await)? {
                    self.cluster.sleep_randomly(1.0..12_000.0).await;
                    if self.find_file(client).await?.is_none() {
                        self.report_violation("is open");
                    }
                }
                return Ok(());
            }
        };
        if allow_purge(result)?.is_some() {
            self.protect_file(start_time);
        }
        Ok(())
    }

    pub async fn run_step(&self, client: &Client) -> Result<(), Error> {
        let duration = Duration::from_millis(self.cluster.get_random().draw_number(500..14_000));
        self.watch_file(client, duration).await?;
        self.use_file(client).await
    }

    pub async fn remove_rule(&self, client: &Client) -> Result<(), Error> {
        match client
            .get_administration()
            .call_with_id(|id| RemovePolicy { id, name: POLICY_NAME.into() })
            .await
        {
            // An earlier attempt has removed it.
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => {}
            result => result?,
        }
        self.state.lock().is_rule_removed = true;
        Ok(())
    }

    /// Continues from the names of a backup. Its restore, from `start_time` on, counts as a use.
    pub async fn resume_after_restore(&self, client: &Client, start_time: Duration) -> Result<(), Error> {
        let is_in_tree =
            allow_purge(client.look_up_name(&ROOT_USER, self.tree, DIRECTORY_NAME).await)?.is_some();
        let file = match self.find_file(client).await? {
            Some(file) => file,
            None => create_file(client, self.directory).await?,
        };
        let is_rule_removed = self.state.lock().is_rule_removed;
        *self.state.lock() = State { file, protection_end: Duration::ZERO, is_in_tree, is_rule_removed };
        self.protect_file(start_time);
        if !is_rule_removed {
            resume_policy(client, POLICY_NAME).await?;
        }
        Ok(())
    }

    async fn delete(self, client: &Client) -> Result<(), Error> {
        self.remove_rule(client).await?;
        allow_purge(client.unlink_file(&ROOT_USER, self.directory, FILE_NAME).await)?;
        let parent = if self.state.into_inner().is_in_tree { self.tree } else { FileId::ROOT };
        client.remove_directory(&ROOT_USER, parent, DIRECTORY_NAME).await?;
        client.remove_directory(&ROOT_USER, FileId::ROOT, POLICY_NAME.as_bytes()).await
    }
}

/// Runs a purge until the faults end. `client` must wait forever.
pub(crate) async fn check_purge(workload: &Workload, client: &Client) -> Result<(), Violation> {
    let result = async {
        let model = PurgeModel::create(&workload.cluster, client).await?;
        while !workload.is_stopping.load(Relaxed) {
            model.run_step(client).await?;
        }
        model.delete(client).await
    };
    result.await.map_err(|error| Violation::UnexpectedError(format!("a call beside a purge: {error:?}")))
}
