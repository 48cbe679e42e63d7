//! Finds the owners of the positions that have no place, and takes their snapshots.

use std::collections::{BTreeMap, VecDeque};

use super::cursor::{FeedPlace, Leg, PoolCursor};
use super::{Answer, Deed, Event, Question};
use crate::{Position, Positions};

#[derive(Default)]
pub(super) struct Search {
    /// It waits to hear which partitions there are.
    pub is_listing: bool,
    /// It has asked that since all positions last had a place.
    has_listed: bool,
    unasked: VecDeque<u32>,
    /// By partition.
    finds: BTreeMap<u32, Find>,
}

#[derive(Default)]
struct Find {
    /// What it asked for, less what another has found since. Its answer could be older than that.
    wanted: Positions,
    /// What it is dumping.
    found: Vec<(FeedPlace, Positions)>,
}

impl Search {
    /// What to ask now.
    pub fn plan(&mut self, cursor: &PoolCursor) -> Vec<Question> {
        let dumping = self.finds.values().flat_map(|it| &it.found).map(|it| &it.1).collect();
        let (wanted, mut questions) = (cursor.unplaced().without(&dumping), Vec::new());
        if wanted.is_empty() {
            self.has_listed &= !dumping.is_empty();
            self.unasked.clear();
        } else if self.unasked.is_empty() && !std::mem::replace(&mut self.is_listing, true) {
            let again = std::mem::replace(&mut self.has_listed, true);
            questions.push(Question::Partitions { again });
        }
        let dumps = cursor.dumps;
        while let Some(partition) = self.unasked.pop_front() {
            self.finds.entry(partition).or_insert_with(|| {
                questions.push(Question::Find { partition, positions: wanted.clone(), dumps });
                Find { wanted: wanted.clone(), found: Vec::new() }
            });
        }
        // Last, so that no partition is asked anew while its earlier question is open.
        self.finds.retain(|_, it| !(it.wanted.is_empty() && it.found.is_empty()));
        questions
    }

    pub fn ask_of(&mut self, partitions: Vec<u32>) {
        self.unasked.extend(partitions);
    }

    pub fn is_asking(&self, partition: u32) -> bool {
        self.finds.contains_key(&partition)
    }

    pub fn is_dumping(&self) -> bool {
        self.finds.values().any(|it| !it.found.is_empty())
    }

    pub fn end(&mut self, partition: u32) {
        self.finds.remove(&partition);
    }

    /// Says whether more is to come.
    pub fn hear(
        &mut self,
        partition: u32,
        answer: Answer,
        cursor: &mut PoolCursor,
        events: &mut Vec<Event>,
    ) -> bool {
        let Find { wanted, mut found } = self.finds.remove(&partition).expect("it was asked");
        match answer {
            Answer::Deeds { site, seq, deeds } => {
                let (lost, mut all) = (cursor.of(Leg::Lost), Positions::default());
                for Deed { positions, tenure, copy, revived } in deeds {
                    let (place, own) =
                        (FeedPlace { site, seq, copy, revived }, positions.common(&wanted));
                    all.add(&own);
                    if cursor.dumps {
                        found.extend((!own.is_empty()).then_some((place, own)));
                    } else {
                        cursor.place(Leg::At(place), own.without(&lost));
                        cursor
                            .place(Leg::At(FeedPlace { seq: tenure, ..place }), own.common(&lost));
                    }
                }
                events.extend(all.overlaps(&lost).then(|| Event::Reset(all.common(&lost))));
                self.finds.values_mut().for_each(|it| it.wanted = it.wanted.without(&all));
                if found.is_empty() {
                    return false;
                }
                // Whoever resumes within a dump must start it again.
                cursor.place(Leg::Lost, all);
            }
            Answer::Entries(lanes) => {
                let is_own = |position| found.iter().any(|it| it.1.contains(position));
                let own = lanes.into_iter().filter(|it| is_own(Position::of(&it.group)));
                events.extend(own.map(Event::Entries));
            }
            Answer::Dumped => {
                found.into_iter().for_each(|(place, own)| cursor.place(Leg::At(place), own));
                self.unasked.push_front(partition);
                return false;
            }
            answer => unreachable!("{answer:?} answers another question"),
        }
        self.finds.insert(partition, Find { found, ..Find::default() });
        true
    }
}
