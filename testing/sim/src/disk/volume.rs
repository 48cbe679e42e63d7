//! A file system: names, which of them are durable, open files, and space.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use shardroot_store::disk::{Mode, PageCache};

use super::Survival;
use super::content::{Content, Luck};
use super::locks::Locks;

const ROOT: NodeId = 0;

type NodeId = u64;
/// A directory, and a name in it.
type Place = (NodeId, String);

#[derive(Clone, Default)]
pub(super) struct Node {
    pub content: Content,
    pub locks: Locks,
    /// A write-back failed, and no sync has reported it yet.
    pub unreported_error: bool,
    /// Set for a directory.
    entries: Option<BTreeMap<String, NodeId>>,
    pub private: bool,
    linked: bool,
    handles: usize,
    durable_place: Option<Place>,
}

/// A create, a rename or a removal. Each survives a power loss whole or not at all.
#[derive(Clone)]
struct Move {
    node: NodeId,
    from: Option<NodeId>,
    to: Option<Place>,
}

#[derive(Clone)]
struct Handle {
    node: NodeId,
    process: usize,
    /// Another handle has heard of a failed write-back, and this one will too.
    is_owed_error: bool,
}

#[derive(Clone)]
pub(super) struct Volume {
    pub rng: Rng,
    pub capacity: u64,
    pub used: u64,
    /// The most files and directories, or 0 for no limit.
    pub inodes: u64,
    pub page_cache: Option<PageCache>,
    /// It takes no change until it is mounted again.
    pub has_failed: bool,
    /// A process cannot have pages dropped from the cache.
    pub is_cache_pinned: bool,
    nodes: BTreeMap<NodeId, Node>,
    durable: BTreeMap<Place, NodeId>,
    unsynced: Vec<Move>,
    handles: BTreeMap<u64, Handle>,
    last_id: u64,
}

pub(super) fn errno(code: i32) -> io::Error {
    io::Error::from_raw_os_error(code)
}

impl Volume {
    pub fn new(seed: u64) -> Self {
        let root = Node { entries: Some(BTreeMap::new()), linked: true, ..Node::default() };
        Self {
            rng: Rng::with_seed(seed),
            capacity: 16 << 30,
            used: 0,
            inodes: 0,
            page_cache: None,
            has_failed: false,
            is_cache_pinned: false,
            nodes: BTreeMap::from([(ROOT, root)]),
            durable: BTreeMap::new(),
            unsynced: Vec::new(),
            handles: BTreeMap::new(),
            last_id: ROOT,
        }
    }

    pub fn check_alive(&self) -> io::Result<()> {
        if self.has_failed { Err(errno(libc::EROFS)) } else { Ok(()) }
    }

    pub fn free(&self) -> u64 {
        self.capacity.saturating_sub(self.used)
    }

    /// A removed file keeps its inode for as long as it is open.
    pub fn used_inodes(&self) -> u64 {
        self.nodes.values().filter(|node| node.linked || node.handles > 0).count() as u64
    }

    pub fn removed_but_open(&self) -> u64 {
        let held = self.nodes.values().filter(|node| !node.linked && node.handles > 0);
        held.map(|node| node.content.space()).sum()
    }

    pub fn free_inodes(&self) -> u64 {
        if self.inodes == 0 { 0 } else { self.inodes.saturating_sub(self.used_inodes()) }
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("a node lasts while anything names it")
    }

    /// Changes a file, and accounts for the space that it takes or gives back.
    pub fn edit<T>(&mut self, id: NodeId, edit: impl FnOnce(&mut Content, &mut Rng) -> T) -> T {
        let content = &mut self.nodes.get_mut(&id).expect("an open or named file").content;
        let before = content.space();
        let result = edit(content, &mut self.rng);
        self.used = self.used + content.space() - before;
        result
    }

    pub fn entries(&self, dir: NodeId) -> io::Result<&BTreeMap<String, NodeId>> {
        self.nodes[&dir].entries.as_ref().ok_or(errno(libc::ENOTDIR))
    }

    pub fn find(&self, path: &Path) -> io::Result<NodeId> {
        path.iter().try_fold(ROOT, |dir, name| {
            self.entries(dir)?.get(&*name.to_string_lossy()).copied().ok_or(errno(libc::ENOENT))
        })
    }

    fn place(&self, path: &Path) -> io::Result<Place> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(errno(libc::EINVAL))?;
        let dir = self.find(parent)?;
        self.entries(dir)?;
        Ok((dir, name.to_string_lossy().into_owned()))
    }

    /// Every file under `dir`, whose path is `path`.
    fn walk(&self, dir: NodeId, path: &Path, found: &mut Vec<(PathBuf, NodeId)>) {
        for (name, &node) in self.nodes[&dir].entries.iter().flatten() {
            match self.nodes[&node].entries {
                Some(_) => self.walk(node, &path.join(name), found),
                None => found.push((path.join(name), node)),
            }
        }
    }

    pub fn files(&self) -> Vec<(PathBuf, NodeId)> {
        let mut found = Vec::new();
        self.walk(ROOT, Path::new(""), &mut found);
        found
    }

    fn create(&mut self, path: &Path, node: Node) -> io::Result<NodeId> {
        let place = self.place(path)?;
        if self.free() == 0 || (self.inodes > 0 && self.free_inodes() == 0) {
            return Err(errno(libc::ENOSPC));
        }
        self.last_id += 1;
        self.nodes.insert(self.last_id, node);
        self.shift(self.last_id, None, Some(place));
        Ok(self.last_id)
    }

    pub fn create_dir(&mut self, path: &Path) -> io::Result<()> {
        if self.find(path).is_err() {
            path.parent().map(|parent| self.create_dir(parent)).transpose()?;
            self.create(path, Node { entries: Some(BTreeMap::new()), ..Node::default() })?;
        }
        Ok(())
    }

    pub fn find_or_create(&mut self, path: &Path, mode: Mode) -> io::Result<NodeId> {
        match self.find(path) {
            Err(_) if matches!(mode, Mode::Create | Mode::CreatePrivate) => {
                self.create(path, Node { private: mode == Mode::CreatePrivate, ..Node::default() })
            }
            found => found,
        }
    }

    pub fn open(&mut self, id: NodeId, process: usize, is_owner: bool) -> io::Result<u64> {
        let node = self.node(id);
        if node.entries.is_some() {
            return Err(errno(libc::EISDIR));
        } else if node.private && !is_owner {
            return Err(errno(libc::EACCES));
        }
        node.handles += 1;
        self.last_id += 1;
        self.handles.insert(self.last_id, Handle { node: id, process, is_owed_error: false });
        Ok(self.last_id)
    }

    /// The file behind `handle`, unless its process or its machine has died.
    pub fn opened(&self, handle: u64) -> io::Result<NodeId> {
        self.handles.get(&handle).map(|handle| handle.node).ok_or(errno(libc::EBADF))
    }

    /// Takes the failed write-back that `handle` has yet to hear of, if there is one. With
    /// `for_all`, the file's other handles hear of it too, and of one that `fails_now`.
    pub fn take_error(&mut self, handle: u64, fails_now: bool, for_all: bool) -> bool {
        let id = self.handles[&handle].node;
        let is_news = std::mem::take(&mut self.node(id).unreported_error);
        let was_owed = self.handles[&handle].is_owed_error;
        for (&number, other) in self.handles.iter_mut().filter(|(_, other)| other.node == id) {
            other.is_owed_error |= for_all && (is_news || fails_now);
            other.is_owed_error &= number != handle;
        }
        is_news || was_owed
    }

    pub fn open_files(&self) -> usize {
        self.handles.len()
    }

    pub fn close(&mut self, handle: u64) {
        let Some(Handle { node: id, .. }) = self.handles.remove(&handle) else { return };
        let node = self.node(id);
        node.locks.release(handle);
        node.handles -= 1;
        // The kernel may evict a file that nobody has open, and its error with it.
        node.unreported_error &= node.handles > 0;
        self.give_space_back(id);
    }

    pub fn close_where(&mut self, is_dead: impl Fn(usize) -> bool) {
        let dead = self.handles.iter().filter(|(_, handle)| is_dead(handle.process));
        let dead: Vec<u64> = dead.map(|(&handle, _)| handle).collect();
        dead.into_iter().for_each(|handle| self.close(handle));
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        self.shift(self.find(from)?, Some(self.place(from)?), Some(self.place(to)?));
        Ok(())
    }

    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        let node = self.find(path)?;
        if self.entries(node).is_ok() {
            return Err(errno(libc::EISDIR));
        }
        self.shift(node, Some(self.place(path)?), None);
        Ok(())
    }

    fn shift(&mut self, node: NodeId, from: Option<Place>, to: Option<Place>) {
        if let Some((dir, name)) = &from {
            self.node(*dir).entries.get_or_insert_default().remove(name);
        }
        if let Some((dir, name)) = to.clone()
            && let Some(replaced) =
                self.node(dir).entries.get_or_insert_default().insert(name, node)
        {
            self.node(replaced).linked = false;
            self.give_space_back(replaced);
        }
        self.node(node).linked = to.is_some();
        self.give_space_back(node);
        self.unsynced.push(Move { node, from: from.map(|(dir, _)| dir), to });
    }

    /// Call this once, when a file loses its name or a handle. It stays, as a crash may revive it.
    fn give_space_back(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        if !node.linked && node.handles == 0 {
            self.used -= node.content.space();
        }
    }

    pub fn sync_dir(&mut self, path: &Path) -> io::Result<()> {
        let dir = self.find(path)?;
        let touches =
            |step: &Move| step.from == Some(dir) || step.to.as_ref().is_some_and(|to| to.0 == dir);
        // A file's moves become durable in order, also when it came from another directory. So do
        // the moves to one name, or a file that was replaced could later take the name back.
        let (mut moved, mut taken) = (BTreeSet::new(), BTreeSet::new());
        let is_due = |step: &Move| {
            let is_replaced = step.to.as_ref().is_some_and(|to| taken.contains(to));
            let is_due = touches(step) || moved.contains(&step.node) || is_replaced;
            if is_due {
                moved.insert(step.node);
                taken.extend(step.to.clone());
            }
            is_due
        };
        let mut due: Vec<bool> = self.unsynced.iter().rev().map(is_due).collect();
        let steps: Vec<Move> = self.unsynced.extract_if(.., |_| due.pop() == Some(true)).collect();
        moved.extend(steps.into_iter().filter_map(|step| self.make_durable(step)));
        self.unsynced.iter().for_each(|step| _ = moved.remove(&step.node));
        for id in moved {
            let node = &self.nodes[&id];
            if !node.linked && node.handles == 0 && node.durable_place.is_none() {
                self.nodes.remove(&id);
            }
        }
        Ok(())
    }

    /// Gives the file whose durable name this took.
    fn make_durable(&mut self, Move { node, to, .. }: Move) -> Option<NodeId> {
        if let Some(old) = std::mem::replace(&mut self.node(node).durable_place, to.clone()) {
            self.durable.remove(&old);
        }
        let replaced = self.durable.insert(to?, node)?;
        self.node(replaced).durable_place = None;
        Some(replaced)
    }

    pub fn power_loss(&mut self, survival: Survival) {
        self.close_where(|_| true);
        self.has_failed = false;
        let mut rng = self.rng.fork();
        let mut luck = Luck { percent: survival.percent(&mut rng), rng: &mut rng };
        for step in std::mem::take(&mut self.unsynced).into_iter().filter(|_| luck.keeps()) {
            self.make_durable(step);
        }
        let (usual, varies) = (survival.percent(luck.rng), luck.rng.bool());
        self.nodes.retain(|&id, node| id == ROOT || node.durable_place.is_some());
        for node in self.nodes.values_mut() {
            luck.percent = if varies { survival.percent(luck.rng) } else { usual };
            node.content.power_loss(&mut luck);
            node.entries.iter_mut().for_each(BTreeMap::clear);
            node.linked = true;
        }
        for ((dir, name), &node) in &self.durable {
            if let Some(entries) = self.nodes.get_mut(dir).and_then(|dir| dir.entries.as_mut()) {
                entries.insert(name.clone(), node);
            }
        }
        self.used = self.files().iter().map(|(_, id)| self.nodes[id].content.space()).sum();
    }

    pub fn sync_everything(&mut self) {
        for step in std::mem::take(&mut self.unsynced) {
            self.make_durable(step);
        }
        self.nodes.values_mut().for_each(|node| node.content.sync());
    }

    pub fn forget_errors(&mut self) {
        self.nodes.values_mut().for_each(|node| node.unreported_error = false);
        self.handles.values_mut().for_each(|handle| handle.is_owed_error = false);
    }

    pub fn evict(&mut self) {
        self.nodes.values_mut().for_each(|node| node.content.evict());
    }

    pub fn fail_write_back(&mut self, id: NodeId) {
        self.edit(id, |content, rng| content.drop_unsynced(&mut Luck { rng, percent: 0 }));
        let node = self.node(id);
        node.unreported_error = node.handles > 0;
    }
}
