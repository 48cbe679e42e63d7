//! Backups of real stores, restored and compared with a model.

mod damage;
mod faulty;
mod interruptions;
mod lines;
mod restoring;
mod support;
