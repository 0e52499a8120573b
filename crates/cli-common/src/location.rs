//! The two ways to name a file: a path under a mount, or `stripefs:/PATH` inside the cluster.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use stripefs_client::{Client, FileError, FileKind, NewFile, get_current_user};
use stripefs_fuse::control::{self, ControlError};
use stripefs_layout::{FileId, Striping};
use stripefs_local::LocalCluster;
use stripefs_node::mount_table::find_mount;
use stripefs_protocol::metadata::{
    ArchiveState, FileFilter, FilterExtension, FindFiles, FoundEntry, QuotaReport, SearchCursor,
    StripingReport,
};
use stripefs_terminal::output::{OutputClosed, escape_path, print_diagnostic};
use stripefs_terminal::signals::Interrupted;
use tokio::sync::OnceCell;

use super::connection::{ClusterSelector, retry_query};

const CLUSTER_PREFIX: &str = "stripefs:";
const NEW_FILE_MODE: u16 = 0o644;
const MAX_LISTED_FILE_COUNT: usize = 1 << 20;
/// The number of paths that a command works on at once.
pub const CONCURRENT_PATH_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub enum Location {
    Mounted(PathBuf),
    InCluster(PathBuf),
}

impl From<OsString> for Location {
    fn from(argument: OsString) -> Self {
        match argument.as_bytes().strip_prefix(CLUSTER_PREFIX.as_bytes()) {
            Some(path @ [b'/', ..]) => Self::InCluster(OsStr::from_bytes(path).into()),
            _ => Self::Mounted(argument.into()),
        }
    }
}

impl Location {
    /// Returns the argument that names this location.
    pub fn get_argument(&self) -> PathBuf {
        match self {
            Self::Mounted(path) => path.clone(),
            Self::InCluster(path) => OsString::from_iter([CLUSTER_PREFIX.as_ref(), path.as_os_str()]).into(),
        }
    }

    pub fn format_argument(&self) -> String {
        escape_path(&self.get_argument())
    }
}

/// Lets a command continue with its other paths after one has failed.
#[derive(Default)]
pub struct FailureCounter {
    failure_count: usize,
    /// The arguments of a command that walks their trees.
    roots: Option<HashSet<PathBuf>>,
}

impl FailureCounter {
    /// Ignores the files that were deleted since a walk has listed them, unless `roots` names them.
    pub fn for_trees(roots: &[Location]) -> Self {
        Self { failure_count: 0, roots: Some(roots.iter().map(Location::get_argument).collect()) }
    }

    pub fn is_missing_file(error: &anyhow::Error) -> bool {
        let library_errno = error.downcast_ref().map(stripefs_client::Error::get_errno);
        let errno = library_errno.or_else(|| error.downcast_ref().and_then(io::Error::raw_os_error));
        let kind = errno.map(|errno| io::Error::from_raw_os_error(errno).kind());
        matches!(kind, Some(io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle))
    }

    fn is_ignored(&self, location: &Location, error: &anyhow::Error) -> bool {
        Self::is_missing_file(error)
            && self.roots.as_ref().is_some_and(|roots| !roots.contains(&location.get_argument()))
    }

    /// Returns an error only if the whole command must stop.
    pub fn record_result(&mut self, location: &Location, result: Result<()>) -> Result<()> {
        match result.with_context(|| location.format_argument()) {
            Err(error) if self.is_ignored(location, &error) => Ok(()),
            Err(error) if error.is::<crate::failure::AlreadyReported>() => {
                self.failure_count += 1;
                Ok(())
            }
            Err(error) if !error.is::<OutputClosed>() && !error.is::<Interrupted>() => {
                print_diagnostic(format_args!("stripefs: {error:#}"));
                self.failure_count += 1;
                Ok(())
            }
            result => result,
        }
    }

    pub fn get_result(self) -> Result<()> {
        if self.failure_count == 0 { Ok(()) } else { Err(crate::failure::AlreadyReported.into()) }
    }
}

/// Reaches files through their mount, which needs no credential, or else through a client of its own.
pub struct FileAccess {
    selector: ClusterSelector,
    client: OnceCell<Client>,
    cluster_id: OnceCell<String>,
    /// The listed files, so that their paths need no lookups. A command follows a file that is renamed meanwhile.
    listed_files: Mutex<HashMap<PathBuf, FileId>>,
}

/// Runs a call on a mount, without holding up the other paths.
pub(crate) async fn run_on_path<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
    path: &Path,
    call: impl FnOnce(&Path) -> Result<T, E> + Send + 'static,
) -> Result<T> {
    let path = path.to_owned();
    tokio::task::spawn_blocking(move || call(&path))
        .await?
        .map_err(|error| error.into().downcast().map_or_else(|error| error, convert_control_error))
}

/// Omits the path, with which the command starts each error.
fn convert_control_error(error: ControlError) -> anyhow::Error {
    match error {
        ControlError::Io { error, .. } => error.into(),
        ControlError::NotStripefs(_) => anyhow!("not in a stripefs mount"),
        error => error.into(),
    }
}

/// Returns `striping` with the pool of the file or directory that `report` describes.
pub fn copy_pool(striping: &Striping, report: StripingReport) -> Striping {
    let (StripingReport::Directory { striping: current, .. }
    | StripingReport::File { striping: current, .. }) = report;
    let mut striping = striping.clone();
    striping.placement.pool = current.placement.pool;
    striping
}

fn create_mounted_file(path: &Path, striping: &Striping, inherits_pool: bool) -> Result<bool> {
    if fs::exists(path)? {
        return Ok(false);
    }
    // Fails outside a mount, before anything is created.
    find_mount(&Path::new(".").join(path).with_file_name(""))?;
    match fs::File::create_new(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(false),
        result => result?,
    };
    // The new file has its directory's pool, and the user may lack the permission to read that directory.
    let striping = match inherits_pool {
        true => control::get_striping(path).map(|report| copy_pool(striping, report)),
        false => Ok(striping.clone()),
    };
    striping
        .and_then(|striping| control::set_striping(path, Some(&striping)))
        .map_err(convert_control_error)
        .inspect_err(|_| drop(fs::remove_file(path)))?;
    Ok(true)
}

impl FileAccess {
    /// Selects the local cluster under whose mount the first location is, if there is one.
    pub fn new(selector: &ClusterSelector, locations: &[Location]) -> Self {
        let mount_point = locations.iter().find_map(|location| match location {
            Location::Mounted(path) => Some(find_mount(path).ok()?.mount_point),
            Location::InCluster(_) => None,
        });
        let directory = mount_point.as_deref().and_then(LocalCluster::find_directory);
        Self {
            selector: selector.prefer_directory(directory),
            client: OnceCell::new(),
            cluster_id: OnceCell::new(),
            listed_files: Mutex::default(),
        }
    }

    pub fn get_selector(&self) -> &ClusterSelector {
        &self.selector
    }

    pub async fn get_client(&self) -> Result<&Client> {
        self.client.get_or_try_init(|| self.selector.connect_client()).await
    }

    async fn resolve_with_client(&self, client: &Client, path: &Path) -> stripefs_client::Result<FileId> {
        if let Some(&file) = self.listed_files.lock().unwrap_or_else(PoisonError::into_inner).get(path) {
            return Ok(file);
        }
        client.resolve_path(&get_current_user(), path).await
    }

    pub(crate) async fn resolve_path(&self, path: &Path) -> Result<FileId> {
        Ok(self.resolve_with_client(self.get_client().await?, path).await?)
    }

    /// Returns an ID that is valid in the cluster of [`Self::get_client`].
    pub async fn get_file_id(&self, location: &Location) -> Result<FileId> {
        let path = match location {
            Location::Mounted(path) => path,
            Location::InCluster(path) => return self.resolve_path(path).await,
        };
        let identity = run_on_path(path, control::get_file_identity).await?;
        let load_id = async || {
            anyhow::Ok(self.selector.load_configuration()?.load_credential()?.get_cluster_id().to_owned())
        };
        ensure!(
            identity.cluster_id == *self.cluster_id.get_or_try_init(load_id).await?,
            "its mount belongs to another cluster than {:?}",
            self.selector.get_path()
        );
        Ok(identity.file)
    }

    pub async fn get_striping(&self, location: &Location) -> Result<StripingReport> {
        Ok(match location {
            Location::Mounted(path) => run_on_path(path, control::get_striping).await?,
            Location::InCluster(path) => {
                self.get_client().await?.get_striping(self.resolve_path(path).await?).await?
            }
        })
    }

    pub async fn set_striping(&self, location: &Location, striping: Option<&Striping>) -> Result<()> {
        match location {
            Location::Mounted(path) => {
                let striping = striping.cloned();
                run_on_path(path, move |path| control::set_striping(path, striping.as_ref())).await?;
            }
            Location::InCluster(path) => {
                let file = self.resolve_path(path).await?;
                self.get_client().await?.set_striping(&get_current_user(), file, striping.cloned()).await?;
            }
        }
        Ok(())
    }

    /// Returns `None` for a directory. Outlasts an outage of the metadata service.
    pub async fn get_archive_state(&self, location: &Location) -> Result<Option<ArchiveState>> {
        let path = match location {
            Location::Mounted(path) => return run_on_path(path, control::get_archive_state).await,
            Location::InCluster(path) => path,
        };
        let client = self.get_client().await?;
        retry_query(async || {
            match client.get_archive_state(self.resolve_with_client(client, path).await?).await {
                Err(stripefs_client::Error::File(FileError::IsDirectory)) => Ok(None),
                result => result.map(Some),
            }
        })
        .await
    }

    pub async fn start_restore(&self, location: &Location, bandwidth_limit: Option<u64>) -> Result<()> {
        match location {
            Location::Mounted(path) => {
                run_on_path(path, move |path| control::start_restore(path, bandwidth_limit)).await
            }
            Location::InCluster(path) => {
                let (client, file) = (self.get_client().await?, self.resolve_path(path).await?);
                retry_query(async || client.start_restore(file, bandwidth_limit).await).await
            }
        }
    }

    /// Returns the quotas that limit the calling user at `location`.
    pub async fn get_quotas(&self, location: &Location) -> Result<QuotaReport> {
        Ok(match location {
            Location::Mounted(path) => run_on_path(path, control::get_quotas).await?,
            Location::InCluster(path) => {
                self.get_client()
                    .await?
                    .get_quotas(&get_current_user(), self.resolve_path(path).await?)
                    .await?
            }
        })
    }

    /// Returns one page of a search in the tree at `location`.
    pub async fn find_files(
        &self,
        location: &Location,
        filter: FileFilter,
        extension: FilterExtension,
        cursor: Option<SearchCursor>,
    ) -> Result<Vec<FoundEntry>> {
        match location {
            Location::Mounted(path) => {
                run_on_path(path, move |path| control::find_files(path, &filter, &extension, cursor)).await
            }
            Location::InCluster(path) => {
                let (client, root) = (self.get_client().await?, self.resolve_path(path).await?);
                let request = FindFiles { user: get_current_user(), root, cursor, filter };
                retry_query(async || client.find_files_extended(request.clone(), extension.clone()).await)
                    .await
            }
        }
    }

    /// Creates an empty file with `striping`. Returns false if the name exists.
    pub async fn create_file(
        &self,
        location: &Location,
        striping: &Striping,
        inherits_pool: bool,
    ) -> Result<bool> {
        match location {
            Location::Mounted(path) => {
                let striping = striping.clone();
                run_on_path(path, move |path| create_mounted_file(path, &striping, inherits_pool)).await
            }
            Location::InCluster(path) => {
                let striping = match path.parent().filter(|_| inherits_pool) {
                    Some(parent) => {
                        copy_pool(striping, self.get_striping(&Location::InCluster(parent.into())).await?)
                    }
                    None => striping.clone(),
                };
                let new_file = NewFile::Regular { striping: Some(striping) };
                match self
                    .get_client()
                    .await?
                    .create_path(&get_current_user(), path, NEW_FILE_MODE, new_file)
                    .await
                {
                    Err(stripefs_client::Error::File(FileError::AlreadyExists)) => Ok(false),
                    result => Ok(result.map(|_| true)?),
                }
            }
        }
    }

    /// Returns the regular files and directories in a directory, sorted by name.
    pub async fn list_directory(&self, location: &Location) -> Result<Vec<Location>> {
        let mut children = Vec::new();
        match location {
            Location::Mounted(path) => {
                for entry in fs::read_dir(path)? {
                    let entry = entry?;
                    let file_type = entry.file_type()?;
                    if file_type.is_file() || file_type.is_dir() {
                        children.push(Location::Mounted(entry.path()));
                    }
                }
            }
            Location::InCluster(path) => {
                let directory = self.resolve_path(path).await?;
                let (client, user) = (self.get_client().await?, get_current_user());
                let entries = client.list_directory(&user, directory, false).await?;
                // Without search permission, each entry's own lookup reports the refusal.
                let is_searchable = client.look_up_name(&user, directory, b".").await.is_ok();
                let mut listed_files = self.listed_files.lock().unwrap_or_else(PoisonError::into_inner);
                if listed_files.len() > MAX_LISTED_FILE_COUNT {
                    listed_files.clear();
                }
                for entry in entries
                    .iter()
                    .filter(|entry| matches!(entry.kind, FileKind::Regular | FileKind::Directory))
                {
                    let child = path.join(OsStr::from_bytes(&entry.name.0));
                    listed_files.extend(is_searchable.then(|| (child.clone(), entry.file)));
                    children.push(Location::InCluster(child));
                }
            }
        }
        children.sort_by_cached_key(Location::get_argument);
        Ok(children)
    }
}
