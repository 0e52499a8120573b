//! The users' calls, and the model that says which files must exist.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};
use stripefs_layout::MIB;

use super::{PURGE_AGE, PURGED_TREE, Run, SPARED_TREE};

const MAX_FILE_COUNT: usize = 24;

/// Each file has a directory of its own, so that it can be moved without a change.
pub(super) struct ModelFile {
    path: PathBuf,
    content: Vec<u8>,
    /// When the last call started that a purge must count.
    last_use: Instant,
    is_removed: bool,
}

#[derive(Clone, Copy, Debug)]
enum Call {
    Create,
    Import,
    Append,
    Read,
    Restore,
    MoveDirectory,
    RemoveOrUndelete,
}

const CALL_WEIGHTS: [(Call, u32); 7] = [
    (Call::Create, 4),
    (Call::Import, 1),
    (Call::Append, 2),
    (Call::Read, 2),
    (Call::Restore, 2),
    (Call::MoveDirectory, 4),
    (Call::RemoveOrUndelete, 1),
];

/// Returns the inode number and the path of each regular file in the tree of `directory`.
fn list_files(directory: &Path, files: &mut BTreeMap<u64, PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let attributes = fs::symlink_metadata(&path)?;
        if attributes.is_dir() {
            list_files(&path, files)?;
        } else {
            files.insert(attributes.ino(), path);
        }
    }
    Ok(())
}

impl ModelFile {
    fn verify_content(&self, flags: i32) -> Result<()> {
        let (path, mut content) = (&self.path, Vec::new());
        let file = File::options().read(true).custom_flags(flags).open(path);
        file.and_then(|mut file| file.read_to_end(&mut content))
            .with_context(|| format!("cannot read {path:?}"))?;
        ensure!(
            content == self.content,
            "{path:?} has {} bytes that differ from the expected {}",
            content.len(),
            self.content.len()
        );
        Ok(())
    }
}

impl Run<'_> {
    fn choose_length(&mut self) -> usize {
        self.random.random_range(1..3 * MIB as usize)
    }

    fn generate_content(&mut self, length: usize) -> Vec<u8> {
        let mut content = vec![0; length];
        self.random.fill_bytes(&mut content);
        content
    }

    fn choose_new_directory(&mut self, tree: &str) -> PathBuf {
        self.mount_point.join(tree).join(format!("{:x}", self.random.random::<u64>()))
    }

    pub(super) fn create_file(&mut self, is_imported: bool, length: usize) -> Result<PathBuf> {
        let tree = if self.random.random() { PURGED_TREE } else { SPARED_TREE };
        let (directory, content, last_use) =
            (self.choose_new_directory(tree), self.generate_content(length), Instant::now());
        if is_imported {
            let source =
                self.cluster.get_directory().join(format!("source-{:x}", self.random.random::<u64>()));
            fs::create_dir(&source)?;
            fs::write(source.join("file"), &content)?;
            self.run_tool(&[&"import", &source, &directory])?;
        } else {
            fs::create_dir(&directory)?;
            fs::write(directory.join("file"), &content)?;
        }
        let path = directory.join("file");
        self.files.insert(
            fs::metadata(&path)?.ino(),
            ModelFile { path: path.clone(), content, last_use, is_removed: false },
        );
        Ok(path)
    }

    fn undelete_file(&mut self, inode: u64) -> Result<()> {
        let start_time = Instant::now();
        self.run_tool(&[&"undelete", &self.files[&inode].path])?;
        let file = self.files.get_mut(&inode).context("the model lacks the file")?;
        (file.last_use, file.is_removed) = (start_time, false);
        file.verify_content(libc::O_NOATIME)
    }

    fn use_file(&mut self, call: Call, inode: u64) -> Result<()> {
        let (path, start_time) = (self.files[&inode].path.clone(), Instant::now());
        let (mut new_path, mut appended_bytes) = (path.clone(), Vec::new());
        match call {
            Call::Append => {
                let length = self.choose_length();
                appended_bytes = self.generate_content(length);
                let mut file = File::options().append(true).open(&path)?;
                file.write_all(&appended_bytes).and_then(|()| file.sync_all())?;
                ensure!(
                    file.metadata()?.nlink() > 0,
                    "an append to {path:?} has reached a file without a name"
                );
            }
            Call::Restore => self.run_tool(&[&"restore", &path]).map(drop)?,
            Call::MoveDirectory => {
                let directory = self.choose_new_directory(if self.is_in_purged_tree(&path) {
                    SPARED_TREE
                } else {
                    PURGED_TREE
                });
                fs::rename(path.with_file_name(""), &directory)?;
                new_path = directory.join("file");
            }
            _ => self.files[&inode].verify_content(0)?,
        }
        // A purge may have preceded the move out of its tree.
        if !fs::exists(&new_path)? && matches!(call, Call::MoveDirectory) && self.is_in_purged_tree(&path) {
            self.check_purge_reason(inode)?;
            self.files.entry(inode).and_modify(|file| file.path = new_path);
            return self.undelete_file(inode);
        }
        self.files.entry(inode).and_modify(|file| {
            (file.path, file.last_use) = (new_path, start_time);
            file.content.extend(appended_bytes);
        });
        Ok(())
    }

    pub(super) fn make_random_call(&mut self) -> Result<()> {
        let call = CALL_WEIGHTS.choose_weighted(&mut self.random, |(_, weight)| *weight)?.0;
        let inode = self.files.keys().copied().choose(&mut self.random);
        let Some(inode) = inode.filter(|_| !matches!(call, Call::Create | Call::Import)) else {
            let is_full = self.files.len() >= MAX_FILE_COUNT;
            let length = self.choose_length();
            return if is_full {
                Ok(())
            } else {
                self.create_file(matches!(call, Call::Import), length).map(drop)
            };
        };
        let ModelFile { path, is_removed, .. } = &self.files[&inode];
        let (path, is_removed) = (path.clone(), *is_removed);
        self.log_step(format_args!("{call:?} of {path:?}"));
        let result = match call {
            _ if is_removed => return self.undelete_file(inode),
            Call::RemoveOrUndelete => fs::remove_file(&path)
                .map(|()| _ = self.files.entry(inode).and_modify(|file| file.is_removed = true))
                .map_err(Into::into),
            _ => self.use_file(call, inode),
        };
        match result {
            // The next check decides whether a purge was permitted.
            Err(_)
                if !fs::exists(&self.files[&inode].path)?
                    && self.files[&inode].last_use.elapsed() >= PURGE_AGE =>
            {
                Ok(())
            }
            result => result.with_context(|| format!("{call:?} of {path:?} has failed")),
        }
    }

    fn is_in_purged_tree(&self, path: &Path) -> bool {
        path.starts_with(self.mount_point.join(PURGED_TREE))
    }

    fn check_purge_reason(&self, inode: u64) -> Result<()> {
        let ModelFile { path, last_use, .. } = &self.files[&inode];
        ensure!(self.is_in_purged_tree(path), "{path:?} has disappeared outside the purge's tree");
        ensure!(self.has_purge, "{path:?} has disappeared, although the purge was removed");
        let age = last_use.elapsed();
        ensure!(
            age >= PURGE_AGE,
            "{path:?} has disappeared {age:.1?} after a use, with an age of {PURGE_AGE:?}"
        );
        Ok(())
    }

    /// Requires a reason for each absent name, and that the trash has its file.
    pub(super) fn check_names(&mut self) -> Result<()> {
        for inode in Vec::from_iter(self.files.keys().copied()) {
            let ModelFile { path, is_removed, .. } = &self.files[&inode];
            if !is_removed && !fs::exists(path)? {
                self.check_purge_reason(inode)?;
                self.count_event("purges");
                self.undelete_file(inode)?;
            }
        }
        Ok(())
    }

    /// Sets no access time.
    pub(super) fn verify_contents(&self) -> Result<()> {
        let mut files = self.files.values().filter(|file| !file.is_removed);
        files.try_for_each(|file| file.verify_content(libc::O_NOATIME))
    }

    /// Follows a metadata restore, which returns to earlier names, but must keep the last content of every file. The
    /// trash keeps a removed file's data, so that includes those. `start_time` counts as a use.
    pub(super) fn adopt_restored_names(&mut self, start_time: Instant) -> Result<()> {
        let mut paths = BTreeMap::new();
        list_files(&self.mount_point, &mut paths).context("cannot list the restored files")?;
        for inode in Vec::from_iter(self.files.keys().copied()) {
            let old_path = &self.files[&inode].path;
            let mut path =
                paths.remove(&inode).with_context(|| format!("{old_path:?} is absent after the restore"))?;
            if !path.ends_with("file") {
                let directory = self.choose_new_directory(SPARED_TREE);
                fs::create_dir(&directory)?;
                fs::rename(std::mem::replace(&mut path, directory.join("file")), &path)?;
            }
            self.files
                .entry(inode)
                .and_modify(|file| (file.path, file.last_use, file.is_removed) = (path, start_time, false));
        }
        Ok(())
    }
}
