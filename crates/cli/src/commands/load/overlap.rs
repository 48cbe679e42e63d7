//! Keeps a few blocking requests under way, so that the node works while the next is made.

use std::thread;

use anyhow::Result;
use parking_lot::Mutex;

use crate::runtime;

const AT_ONCE: usize = 4;

/// The result of `work` on each of `jobs`, or else the failure of the earliest. None begins after one
/// has failed.
pub fn overlap<J: Send, T: Send>(
    jobs: Vec<J>,
    work: impl Fn(J) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (helpers, done) = (jobs.len().min(AT_ONCE), Mutex::new(Vec::new()));
    let left = Mutex::new(Some(jobs.into_iter().enumerate()));
    let next = || left.lock().as_mut()?.next();
    let run = || {
        let _entered = runtime::get().enter();
        while let Some((place, job)) = next() {
            let result = work(job).inspect_err(|_| *left.lock() = None);
            done.lock().push((place, result));
        }
    };
    thread::scope(|scope| {
        // If the system refuses threads, this one does it all.
        (1..helpers).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, run)));
        run();
    });
    let mut done = done.into_inner();
    done.sort_by_key(|(place, _)| *place);
    done.into_iter().map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use anyhow::bail;

    use super::*;

    #[test]
    fn jobs_overlap_and_give_their_results_or_the_earliest_failure_in_order() {
        let all_began = Barrier::new(AT_ONCE);
        let jobs = || Vec::from_iter(0..AT_ONCE);
        assert_eq!(overlap(jobs(), |job| Ok((all_began.wait(), job).1)).unwrap(), jobs());
        let failed = overlap(Vec::from_iter(0..100), |job| -> Result<()> {
            assert!(job < AT_ONCE);
            all_began.wait();
            bail!("{job}")
        });
        assert_eq!(failed.unwrap_err().to_string(), "0");
    }
}
