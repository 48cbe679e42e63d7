//! Puts a store's parts together over its repaired directory, and sets them going.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::Opening;
use super::early_logs::EarlyLogs;
use super::repair::Repaired;
use super::resume::Tail;
use crate::anchor::Anchor;
use crate::catalog::Lines;
use crate::checkpoint::Checkpointer;
use crate::clock::Clock;
use crate::core::Core;
use crate::format::Name;
use crate::format::record::Place;
use crate::garbage::Garbage;
use crate::governor::Governor;
use crate::health::Health;
use crate::layout::Layout;
use crate::ledger::Ledger;
use crate::log::{Segments, ShardLogs, Writer};
use crate::maintenance::Maintenance;
use crate::pipeline::{Background, Notices, Pipeline, Recent, Role, State};
use crate::reclaim::{Reclaimer, Retained};
use crate::release::Releaser;
use crate::retention::Expirer;
use crate::roots::HashTree;
use crate::shared::{Published, Shared};
use crate::stats::Counters;
use crate::tree::Forest;
use crate::watermark::Watermark;
use crate::{Error, Result};

impl Opening {
    pub fn start(
        self,
        mut layout: Layout,
        repaired: Repaired,
        early_logs: EarlyLogs,
    ) -> Result<Arc<Core>> {
        let Repaired { mut recovery, tail, marks, mut orphans, next_table } = repaired;
        let segments = self.segments(&mut orphans)?;
        let first_index = first_index(&segments, &mut layout);
        let (state, hash_tree) = (self.state(&layout, &tail), hash_tree(&layout, &tail)?);
        let (salt, last) = (layout.manifest.overview.salt, layout.last());
        let writer =
            Writer::new(self.files.clone(), segments.clone(), salt, layout.manifest.synced(), last);

        let Self { env, options, events, descriptors, files, writer_lock, space, started } = self;
        let random = (env.random)();
        let Layout { manifest, checkpointed, catalog, .. } = layout;
        let (info, levels) = (tail.saved.overview.info, tail.saved.overview.levels());
        let time = tail.durable.overview.clock(&catalog.overview.ages);
        let line = tail.durable.overview.lines.of(last.head.seq);
        let anchored = || Anchor::time((&env, &files), Name::Manifest(manifest.generation), line);
        let time = (time > 0).then(anchored).flatten().map_or(time, |it| it.max(time));
        let ledger = Ledger::new(catalog, last.head.seq, recovery.replayed_bytes, started);
        let governor = Governor::new(options.memory, env.scheduler.cores(), started);
        let descriptors = descriptors.for_shards(info.shards);
        files.keep_open(descriptors.readers);
        let logs = ShardLogs::new(files.clone(), info.shards, descriptors.writers);
        tail.resume_logs(&logs, &manifest, &checkpointed, &recovery.damaged);
        if !recovery.clean {
            for (shard, state) in tail.durable.written() {
                state.logs.iter().for_each(|log| logs.note_booked(shard, log.first_seq));
            }
        }
        space.keep_for_checkpoint(&checkpointed, manifest.page_bytes());
        // The reserve may be smaller than it should be, or gone, and deletes must work at once.
        space.note_rest();
        let retained = Retained::open(&files, &manifest, orphans)?;
        let watermark = Watermark::take(&files, ledger.returned(), info.epoch, random)?;
        recovery.took = env.clock.monotonic() - started;

        let published = Published { manifest, catalog: checkpointed, version: 0, log_bytes: 0 };
        let shared = Arc::new(Shared {
            info,
            epoch: AtomicU64::new(info.epoch),
            levels: levels.into(),
            segments,
            first_index: AtomicU64::new(first_index),
            last_compaction: AtomicU64::new(ledger.last_compaction),
            logs,
            space,
            sync_width: descriptors.syncs,
            forest: Forest::new(files.clone(), options.memory, info.is_pooled()),
            table_seed: random,
            trees: (0..info.shards).map(|_| OnceLock::new()).collect(),
            next_table: AtomicU64::new(next_table),
            lines: ledger.catalog.overview.lines.clone().into(),
            visible: ledger.saved().head.into(),
            returned: AtomicU64::new(ledger.returned()),
            ledger: Mutex::new(ledger),
            published: Mutex::new(Arc::new(published)),
            writer: Mutex::new(writer),
            marks: Mutex::new(marks),
            governor,
            clock: Clock::new(env.clock.clone(), time, (last.head.seq, line)),
            anchor: Anchor::default(),
            new_timers: Default::default(),
            events: events.map_or_else(OnceLock::new, OnceLock::from),
            counters: Counters::default(),
            damage: Default::default(),
            closing: AtomicBool::new(false),
            busy: AtomicUsize::new(0),
            files,
            options,
            env,
        });
        let tables = tail.saved.written().map(|(_, state)| state.tables.bytes());
        shared.forest.count_tables(tables.sum(), 0);
        let reclaimer = Reclaimer::new(shared.clone(), retained, tail.plant_trees(&shared));
        let checkpointer = Checkpointer::new(shared.clone(), reclaimer.clone(), started);
        let maintenance = Maintenance::new(shared.clone(), checkpointer.clone(), started);
        let notices = Arc::<Notices>::default();
        let background = Background {
            checkpointer: checkpointer.clone(),
            reclaimer: reclaimer.clone(),
            maintenance: maintenance.clone(),
            retention: notices.clone(),
        };
        let releaser = Releaser::new(shared.clone(), watermark);
        let overview = &tail.durable.overview;
        let pipeline =
            Pipeline::new(shared.clone(), releaser, background, state, last, overview, hash_tree);
        let core = Arc::new(Core {
            health: Health::new(shared.clone()),
            shared,
            recovery,
            expirer: Expirer::new(pipeline.clone(), notices),
            pipeline,
            checkpointer,
            reclaimer,
            maintenance,
            writer_lock: Mutex::new(Some(writer_lock)),
            closer: Mutex::default(),
            debts: Mutex::default(),
        });
        // Before any reclaim, which would take the logs' parts for unneeded.
        core.reclaimer.survey_history(&tail.durable);
        let begun = early_logs.end(&core.shared);
        if !core.recovery.clean {
            core.maintenance.redo_flushes(&tail.durable);
            core.maintenance.flush_unreadable(&core.recovery.damaged);
        }
        core.maintenance.load_now(begun);
        core.maintenance.flush_if_on_trial(&tail.durable);
        core.maintenance.flush_uncopied_rules(&tail.durable);
        core.maintenance.learn_numbers(&tail.durable);
        core.shared.recheck_suspects();
        core.recovery.damaged.iter().for_each(|error| core.report(error));
        core.tick();
        Ok(core)
    }

    fn segments(&self, orphans: &mut Vec<Garbage>) -> Result<Arc<Segments>> {
        let (segments, stale) = Segments::open(self.files.clone(), self.options.segment_bytes)?;
        // A reader that pinned a root before an image was installed may need copies in them.
        orphans.extend(stale.into_iter().map(|name| Garbage::new(name, name.segment_size(), 0)));
        Ok(Arc::new(segments))
    }

    fn state(&self, layout: &Layout, tail: &Tail) -> State {
        let records = layout.unreturned.iter().map(|(record, _)| record);
        let recent = Recent::new(&layout.catalog.overview, records);
        let role = if self.events.is_some() { Role::Following } else { Role::Alone };
        let saved_index = tail.saved.position().index;
        State::new(
            role,
            Lines::draw((self.env.random)()),
            saved_index,
            tail.flights(),
            recent,
            self.env.scheduler.cores(),
        )
    }
}

fn hash_tree(layout: &Layout, tail: &Tail) -> Result<HashTree> {
    let hash_tree = tail.durable.hash_tree();
    if hash_tree.root() != layout.last().head.root {
        return Err(Name::Manifest(layout.manifest.generation)
            .damaged("its shard roots do not give the recorded root"));
    }
    Ok(hash_tree)
}

/// The oldest record that history still has. The segments before it expire, so a first header with
/// wrong bytes must not take the later ones with it, nor one that cannot be read now even its own.
fn first_index(segments: &Segments, layout: &mut Layout) -> u64 {
    let after_manifest = layout.checkpointed.position().index + 1;
    for name in segments.all() {
        match layout.reader.header(Place { segment: name.segment_number(), offset: 0 }) {
            Ok(Some(header)) => return header.index.min(after_manifest),
            Ok(None) => {}
            Err(error @ Error::Damaged { .. }) if !error.is_unreadable() => {}
            Err(error) => {
                tracing::warn!(%error, "cannot tell where history starts");
                return 1;
            }
        }
    }
    after_manifest
}
