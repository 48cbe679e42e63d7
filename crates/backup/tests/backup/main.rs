//! Backups of real stores, restored and compared with a model.

mod damage;
mod faulty;
mod interruptions;
mod restoring;
mod support;
