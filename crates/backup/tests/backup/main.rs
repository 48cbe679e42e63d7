//! Backups of real stores, restored and compared with a model.

mod ageing;
mod clock;
mod clocks;
mod costs;
mod damage;
mod extracts;
mod faulty;
mod forks;
mod interruptions;
mod keys;
mod lineage;
mod lines;
mod moments;
mod restoring;
mod rivals;
mod rollbacks;
mod slow;
mod stale;
mod support;
mod unreadable;
mod upkeep;
