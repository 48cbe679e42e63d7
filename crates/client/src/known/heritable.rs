//! State that a forked child can read, though a thread that it lacks may hold the lock.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard};

#[derive(Default)]
pub(crate) struct Heritable<T> {
    value: Mutex<T>,
    copy: ArcSwap<T>,
}

impl<T: Clone> Heritable<T> {
    pub fn new(value: T) -> Self {
        Self { copy: ArcSwap::from_pointee(value.clone()), value: value.into() }
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    /// Call this after a change, and before anything relies on it.
    pub fn publish(&self, changed: &MutexGuard<'_, T>) {
        self.copy.store(Arc::new(T::clone(changed)));
    }

    /// What was last published. It takes no lock.
    pub fn inherit(&self) -> T {
        T::clone(&self.copy.load())
    }
}
