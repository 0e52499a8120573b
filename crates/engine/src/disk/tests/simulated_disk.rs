//! A directory in memory that records its events, so that a test can crash it after any of them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use rand::RngExt;
use rand::rngs::StdRng;
use rustix::io::Errno;

use crate::disk::files::{Directory, File, FileSystemUsage};

const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub enum NameChange {
    Create(String, usize),
    Rename(String, String),
    Remove(String),
}

#[derive(Clone)]
pub enum Event {
    Write { inode: usize, offset: usize, bytes: Vec<u8> },
    SetLength { inode: usize, length: usize },
    FlushData { inode: usize },
    ChangeName(NameChange),
    FlushNames,
    OnFlash(Box<Event>),
}

#[derive(Clone, Default)]
struct Inode {
    cached: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    /// The offset and new content of each sector write since the last flush.
    unflushed_sectors: Vec<(usize, Vec<u8>)>,
    /// A flush has failed. As in Linux, its data stays in the cache, but no later flush writes it.
    is_cache_stale: bool,
}

impl Inode {
    fn flush_sectors(&mut self) {
        if !self.is_cache_stale {
            self.durable = self.cached.clone();
            return self.unflushed_sectors.clear();
        }
        let durable = Arc::make_mut(&mut self.durable);
        durable.resize(self.cached.len(), 0);
        for (start, sector) in self.unflushed_sectors.drain(..) {
            durable.iter_mut().skip(start).zip(sector).for_each(|(old, new)| *old = new);
        }
    }
}

#[derive(Clone, Default)]
pub struct DiskImage {
    inodes: BTreeMap<usize, Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    unflushed_names: Vec<NameChange>,
    /// A second device, whose flushes are independent.
    pub flash: Option<Box<DiskImage>>,
}

fn apply_name_change(names: &mut BTreeMap<String, usize>, change: &NameChange) {
    match change {
        NameChange::Create(name, inode) => drop(names.insert(name.clone(), *inode)),
        NameChange::Rename(old, new) => drop(names.remove(old).map(|inode| names.insert(new.clone(), inode))),
        NameChange::Remove(name) => drop(names.remove(name)),
    }
}

impl DiskImage {
    pub fn apply_event(&mut self, event: &Event) {
        match event {
            Event::Write { inode, offset, bytes } => {
                let inode = self.inodes.entry(*inode).or_default();
                let (content, end) = (Arc::make_mut(&mut inode.cached), offset + bytes.len());
                content.resize(content.len().max(end), 0);
                content[*offset..end].copy_from_slice(bytes);
                for start in (offset - offset % SECTOR_BYTES..end).step_by(SECTOR_BYTES) {
                    let sector = content[start..content.len().min(start + SECTOR_BYTES)].to_vec();
                    inode.unflushed_sectors.push((start, sector));
                }
            }
            Event::SetLength { inode, length } => {
                Arc::make_mut(&mut self.inodes.entry(*inode).or_default().cached).resize(*length, 0);
            }
            Event::FlushData { inode } => self.inodes.entry(*inode).or_default().flush_sectors(),
            Event::ChangeName(change) => {
                if let NameChange::Create(_, inode) = change {
                    self.inodes.insert(*inode, Inode::default());
                }
                apply_name_change(&mut self.names, change);
                self.unflushed_names.push(change.clone());
            }
            Event::OnFlash(event) => self.flash.get_or_insert_default().apply_event(event),
            Event::FlushNames => {
                (self.durable_names, self.unflushed_names) = (self.names.clone(), Vec::new())
            }
        }
    }

    /// Returns the image after a power loss in which each unflushed sector, length and name change
    /// survives with `probability`, independently of the others.
    pub fn lose_power(&self, random: &mut StdRng, probability: f64) -> Self {
        let mut names = self.durable_names.clone();
        for change in self.unflushed_names.iter().filter(|_| random.random_bool(probability)) {
            apply_name_change(&mut names, change);
        }
        let mut inodes = BTreeMap::new();
        for number in names.values() {
            let inode = &self.inodes[number];
            let mut content = inode.durable.clone();
            if content.len() != inode.cached.len() && random.random_bool(probability) {
                Arc::make_mut(&mut content).resize(inode.cached.len(), 0);
            }
            for (start, sector) in inode.unflushed_sectors.iter().filter(|_| random.random_bool(probability))
            {
                let destination = Arc::make_mut(&mut content).iter_mut().skip(*start);
                destination.zip(sector).for_each(|(old, new)| *old = *new);
            }
            inodes.insert(*number, Inode { cached: content.clone(), durable: content, ..Inode::default() });
        }
        let flash = self.flash.as_ref().map(|flash| Box::new(flash.lose_power(random, probability)));
        Self { inodes, durable_names: names.clone(), names, unflushed_names: Vec::new(), flash }
    }

    pub fn list_files(&self, prefix: &str) -> Vec<(String, Arc<Vec<u8>>)> {
        let names = self.names.iter().filter(|(name, _)| name.starts_with(prefix));
        names.map(|(name, inode)| (name.clone(), self.inodes[inode].cached.clone())).collect()
    }

    /// Returns the file name and offset of the only copy of `pattern` in the segments.
    pub fn find_bytes(&self, pattern: &[u8]) -> (String, usize) {
        let files = self.list_files("segment").into_iter();
        let mut matches = files.filter_map(|(name, content)| {
            Some((name, content.windows(pattern.len()).position(|window| window == pattern)?))
        });
        let position = matches.next().expect("the pattern is in a segment");
        assert_eq!(matches.next(), None);
        position
    }

    pub fn flip_bit(&mut self, name: &str, offset: usize) {
        let inode = self.inodes.get_mut(&self.names[name]).unwrap();
        Arc::make_mut(&mut inode.cached)[offset] ^= 0x10;
        inode.durable = inode.cached.clone();
    }
}

#[derive(Default)]
pub struct DiskState {
    pub image: DiskImage,
    /// `Some` records the events.
    pub events: Option<Vec<Event>>,
    /// The disk whose flash this is. It records the events of both in one order.
    owner: Option<Arc<SimulatedDisk>>,
    pub fails_writes: bool,
    pub fails_reads: bool,
    pub is_uncached: bool,
    /// Segments read as zeros, as after a failed write-back and an eviction.
    pub reads_zeros: bool,
    /// The next flush reports a failed write-back of earlier data.
    pub has_write_back_error: bool,
    /// Only direct reads notice `unreadable_range`.
    pub caches_unreadable_range: bool,
    /// Writes get `ENOSPC`, until a file is shortened.
    pub is_full: bool,
    pub fails_flushes: bool,
    pub flush_duration: Duration,
    /// Makes flushes of the directory do nothing.
    pub omits_name_flushes: bool,
    /// The space that other programs use.
    pub foreign_bytes: u64,
    pub is_rotational: bool,
    pub supports_holes: bool,
    pub hole_count: usize,
    pub started_write_back_count: u64,
    pub started_flush_count: usize,
    /// Makes flushes of the files with this prefix do nothing, like an engine that omits them.
    pub unflushed_prefix: Option<&'static str>,
    pub unreadable_range: Option<(String, Range<usize>)>,
    pub failed_read_count: usize,
    /// Opening or removing the file fails with this error.
    pub broken_file: Option<(String, Errno)>,
    pub read_bytes: usize,
    pub direct_read_count: usize,
    pub read_count: usize,
    pub direct_file_count: usize,
}

impl DiskState {
    fn check_inode(&self, name: &str) -> io::Result<()> {
        self.broken_file.iter().find(|file| file.0 == name).map_or(Ok(()), |file| Err(file.1.into()))
    }

    fn check_sectors(&mut self, name: &str, range: &Range<usize>) -> io::Result<()> {
        if let Some((unreadable_name, unreadable)) = &self.unreadable_range
            && unreadable_name == name
            && unreadable.start < range.end
            && range.start < unreadable.end
        {
            self.failed_read_count += 1;
            return Err(Errno::IO.into());
        }
        Ok(())
    }

    fn apply_event(&mut self, event: Event) {
        self.image.apply_event(&event);
        if let Some(owner) = &self.owner {
            return owner.lock_state().apply_event(Event::OnFlash(Box::new(event)));
        }
        if let Some(events) = &mut self.events {
            events.push(event);
        }
    }
}

#[derive(Default)]
pub struct SimulatedDisk {
    state: Mutex<DiskState>,
    /// A test holds the write lock to block flushes.
    pub flush_gate: RwLock<()>,
    /// The same for reads.
    pub read_gate: RwLock<()>,
    /// The same for write-backs.
    pub write_back_gate: RwLock<()>,
}

impl SimulatedDisk {
    pub fn from_image(image: DiskImage) -> Arc<Self> {
        Arc::new(Self { state: Mutex::new(DiskState { image, ..DiskState::default() }), ..Self::default() })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock()
    }

    /// Returns the disk as a crash of the process would leave it.
    pub fn copy_disk(&self) -> Arc<Self> {
        Self::from_image(self.lock_state().image.clone())
    }

    /// Returns the device of [`DiskImage::flash`].
    pub fn connect_flash(self: &Arc<Self>) -> Arc<Self> {
        let flash = Self::from_image(*self.lock_state().image.flash.clone().unwrap_or_default());
        flash.lock_state().owner = Some(self.clone());
        flash
    }

    pub fn open_directory(self: &Arc<Self>) -> Arc<dyn Directory> {
        Arc::new(self.clone())
    }
}

struct SimulatedFile {
    disk: Arc<SimulatedDisk>,
    name: String,
    inode: usize,
}

impl Directory for Arc<SimulatedDisk> {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.lock_state().check_inode(name)?;
        let inode = self.lock_state().image.names.get(name).copied();
        Ok(inode
            .map(|inode| Arc::new(SimulatedFile { disk: self.clone(), name: name.to_owned(), inode }) as _))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.lock_state();
        if !state.image.names.contains_key(name) {
            let inode = state.image.inodes.keys().next_back().map_or(0, |last| last + 1);
            state.apply_event(Event::ChangeName(NameChange::Create(name.to_owned(), inode)));
        }
        drop(state);
        Ok(self.open_file(name)?.unwrap())
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.lock_state().direct_file_count += 1;
        self.open_file(name)
    }

    fn read_direct(&self, name: &str, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.lock_state().direct_read_count += 1;
        if self.lock_state().caches_unreadable_range {
            self.lock_state().check_sectors(name, &(offset as usize..offset as usize + length))?;
        }
        self.open_file(name)?.ok_or(ErrorKind::NotFound)?.read_into(offset, length, buffer)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let change = NameChange::Rename(old_name.to_owned(), new_name.to_owned());
        self.lock_state().apply_event(Event::ChangeName(change));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        state.check_inode(name)?;
        if state.image.names.contains_key(name) {
            state.apply_event(Event::ChangeName(NameChange::Remove(name.to_owned())));
        }
        Ok(())
    }

    fn flush_names(&self) -> io::Result<()> {
        let mut state = self.lock_state();
        if !state.omits_name_flushes {
            state.apply_event(Event::FlushNames);
        }
        Ok(())
    }

    fn list_names(&self, limit: usize) -> io::Result<Vec<String>> {
        Ok(self.lock_state().image.names.keys().take(limit).cloned().collect())
    }

    fn is_rotational(&self) -> bool {
        self.lock_state().is_rotational
    }

    fn get_usage(&self) -> io::Result<FileSystemUsage> {
        Ok(FileSystemUsage { total_bytes: 1 << 40, free_bytes: (1 << 40) - self.lock_state().foreign_bytes })
    }
}

impl File for SimulatedFile {
    fn write_back_pages(&self) -> io::Result<()> {
        self.disk.lock_state().started_write_back_count += 1;
        drop(self.disk.write_back_gate.read());
        Ok(())
    }

    fn read_into(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        let _gate = self.disk.read_gate.read();
        self.disk.lock_state().read_count += 1;
        let mut state = self.disk.lock_state();
        if state.fails_reads {
            return Err(Errno::IO.into());
        }
        let range = offset as usize..offset as usize + length;
        if !state.caches_unreadable_range {
            state.check_sectors(&self.name, &range)?;
        }
        if state.reads_zeros && self.name.starts_with("segment") {
            buffer.resize(buffer.len() + length, 0);
            return Ok(());
        }
        state.read_bytes += length;
        buffer.extend_from_slice(
            state.image.inodes[&self.inode].cached.get(range).ok_or(ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        let bytes = slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat();
        let mut state = self.disk.lock_state();
        // The kernel reads a page before it changes a part of it.
        if state.fails_writes || (state.fails_reads && state.is_uncached && bytes.len() < SECTOR_BYTES) {
            return Err(Errno::IO.into());
        } else if state.is_full {
            return Err(Errno::NOSPC.into());
        }
        state.apply_event(Event::Write { inode: self.inode, offset: offset as usize, bytes });
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock_state().image.inodes[&self.inode].cached.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let is_shortened = length < self.get_length()?;
        self.disk.lock_state().is_full &= !is_shortened;
        self.disk.lock_state().apply_event(Event::SetLength { inode: self.inode, length: length as usize });
        Ok(())
    }

    fn allocate_bytes(&self, length: u64) -> io::Result<()> {
        self.set_length(length)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        if !self.disk.lock_state().supports_holes {
            return Err(Errno::OPNOTSUPP.into());
        }
        self.disk.lock_state().hole_count += 1;
        self.write_zeros(range)
    }

    fn flush_data(&self) -> io::Result<()> {
        self.disk.lock_state().started_flush_count += 1;
        let _gate = self.disk.flush_gate.read();
        let duration = self.disk.lock_state().flush_duration;
        std::thread::sleep(duration);
        let mut state = self.disk.lock_state();
        if self.name.starts_with("segment") && std::mem::take(&mut state.has_write_back_error) {
            return Err(Errno::IO.into());
        } else if state.fails_flushes {
            let inode = state.image.inodes.entry(self.inode).or_default();
            (inode.unflushed_sectors, inode.is_cache_stale) = (Vec::new(), true);
            return Err(Errno::IO.into());
        }
        if !state.unflushed_prefix.is_some_and(|prefix| self.name.starts_with(prefix)) {
            state.apply_event(Event::FlushData { inode: self.inode });
        }
        Ok(())
    }

    fn prefetch_range(&self, _offset: u64, _length: u64) {}

    fn probe_cache_miss(&self, _offset: u64) -> bool {
        true
    }

    fn evict_cache(&self) -> io::Result<()> {
        let mut state = self.disk.lock_state();
        let inode = state.image.inodes.entry(self.inode).or_default();
        if inode.is_cache_stale && inode.unflushed_sectors.is_empty() {
            (inode.cached, inode.is_cache_stale) = (inode.durable.clone(), false);
        }
        Ok(())
    }
}
