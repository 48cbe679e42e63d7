//! Makes a backup, over as many pins as that takes.

use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{self as store};

use crate::attempt::{Attempt, Ended, Progress};
use crate::check::damage_to_avoid;
use crate::fork::{self, Dispute, Forks};
use crate::latest::{Latest, Look};
use crate::owner::Owner;
use crate::pack::Stock;
use crate::record::{Numbers, newest_readable};
use crate::{Damage, Error, Lease, Place, Restart, Result, Work};
use crate::{Made, Scope};

/// A backup gives up after this many pins in a row that left it no nearer its end.
const PATIENCE: u32 = 3;
/// A full backup gives up once others have finished first this many times.
const OVERTAKINGS: u32 = 20;

/// Backs up the root of `snapshot`. If the node ends that pin first, it goes on with a later root.
/// If it is interrupted, the next one reuses what it copied.
///
/// If the commits since the last backup are wanted and gone, the backup is made all the same, and
/// the result is [`Error::Gap`].
///
/// It trusts the bytes that earlier backups left. [`backup_checked`] does not.
pub fn backup(snapshot: Snapshot, place: &Place, scope: Scope, work: &Work) -> Result<Made> {
    backup_avoiding(snapshot, place, &[], scope, work)
}

/// As [`backup`], but it first reads all that it could reuse, and copies again what is damaged.
pub fn backup_checked(
    snapshot: Snapshot,
    place: &Place,
    scope: Scope,
    work: &Work,
) -> Result<Made> {
    // The reading may outlast those records.
    let snapshot = snapshot.with_used_numbers();
    // With a wrong key, all would look damaged.
    place.prepare_key()?;
    let damaged = if scope.full { Vec::new() } else { damage_to_avoid(place, work)? };
    for Damage { object, detail, .. } in &damaged {
        tracing::warn!("{object} is damaged ({detail}), so earlier roots may not restore");
    }
    backup_avoiding(snapshot, place, &damaged, scope, work)
}

fn backup_avoiding(
    snapshot: Snapshot,
    place: &Place,
    damaged: &[Damage],
    scope: Scope,
    work: &Work,
) -> Result<Made> {
    let (env, may_be_stale) = (snapshot.env().clone(), snapshot.status().stale.is_some());
    if may_be_stale && snapshot.catalog().overview.replicated && !scope.take_over {
        refuse_unsaved(&snapshot, place)?;
    }
    let look = || {
        let next = Observer::open_in(env.clone(), Default::default())?.snapshot()?;
        let will_do = may_be_stale || next.status().stale.is_none();
        will_do.then(|| Latest::observed(next)).transpose()
    };
    backup_latest(Latest::observed(snapshot)?, &look, place, damaged, scope, work)
}

/// A crashed replica's log may end with commits that its partition will give up. A backup of those
/// would be what a restore gives, and the place would refuse the partition's own from then on.
fn refuse_unsaved(snapshot: &Snapshot, place: &Place) -> Result<()> {
    let seq = snapshot.head().seq;
    let observer = Observer::open_in(snapshot.env().clone(), Default::default())?;
    // A letter or an expiry is saved and never returned, which only a running node can say.
    let saved = observer.poll()?.head.seq.max(observer.saved_seq()?.unwrap_or(0));
    let would_extend = match newest_readable(place, &Numbers::list(place)?)? {
        Some(last) => last.info != snapshot.info() || last.head.seq < seq,
        None => Lease::read(place)?.0 > 0,
    };
    if saved < seq && would_extend {
        return Err(Error::Invalid(format!(
            "this replica has commits after seq {saved} that its partition may never save, and {place} \
             is in use: give this backup a place of its own. If no other copy is left, add --take-over"
        )));
    }
    Ok(())
}

/// As [`backup`], for the process that has the store open, which knows more than an observer does.
/// `look` gives the later roots. It relies on no pack that is known to be `damaged`.
pub fn backup_latest(
    latest: Latest,
    look: Look,
    place: &Place,
    damaged: &[Damage],
    scope: Scope,
    work: &Work,
) -> Result<Made> {
    place.prepare_key()?;
    if scope.take_over || place.may_be_a_branch() {
        fork::claim(place)?;
    }
    backup_or_fork(latest, look, place, damaged, scope, work)
}

/// As [`backup_latest`], for a partition that may have gone on without the forced recovery that has
/// its place, or may only be its old disks. Only an operator knows which, so the place forks.
pub fn backup_rival(latest: Latest, look: Look, place: &Place, work: &Work) -> Result<Made> {
    place.prepare_key()?;
    let why = "has the backups of a forced recovery that this node's partition lacks".into();
    branch_off(latest, look, place, Dispute { why, is_proven: true }, Scope::default(), work)
}

/// Notes a fork, and backs up to its branch. The error says how that went.
fn branch_off(
    latest: Latest,
    look: Look,
    place: &Place,
    Dispute { why, is_proven }: Dispute,
    scope: Scope,
    work: &Work,
) -> Result<Made> {
    let fork = fork::note(place, is_proven)?;
    let branch = place.inside(&fork::branch(fork))?;
    let made = branch.prepare_key();
    let outcome = match made.and_then(|()| backup_or_fork(latest, look, &branch, &[], scope, work))
    {
        Ok(made) => format!("so its backup is number {} in {branch}", made.number),
        Err(error) => format!("and its backup to {branch} says: {error}"),
    };
    let advice = fork::advice(place, fork, is_proven);
    Err(Error::Invalid(format!("{place} {why}, {outcome}. {advice}")))
}

/// The key of `place` must have been prepared.
fn backup_or_fork(
    mut latest: Latest,
    look: Look,
    place: &Place,
    damaged: &[Damage],
    scope: Scope,
    work: &Work,
) -> Result<Made> {
    let mut progress = Progress::avoiding(damaged);
    // A fork that is found after this was not the operator's to settle.
    let disputed = if scope.take_over { Forks::list(place)?.open() } else { None };
    let chosen = if scope.take_over { Owner::of(&latest.snapshot)?.label } else { None };
    let settle = |made: &Made| {
        chosen.into_iter().try_for_each(|label| Restart::end_after(place, label))?;
        disputed.map_or(Ok(()), |it| fork::settle(place, it, made.number))
    };
    let running = scope.full.then(|| place.share_full_packs()).flatten();
    let (mut least_lacking, mut in_vain, mut overtaken, mut outrun) = (u64::MAX, 0, 0, 0);
    loop {
        let attempt = Attempt { latest: &latest, place, scope, work };
        latest = match attempt.run(&mut progress) {
            Ok(Ended::Made(made)) => return settle(&made).map(|()| made),
            Err(Error::Gap { made, after, why }) => {
                return settle(&made).and(Err(Error::Gap { made, after, why }));
            }
            Ok(Ended::Forked(dispute)) => {
                return branch_off(latest, look, place, dispute, scope, work);
            }
            // A schedule's backup may be of a root that was saved just now, or was never returned.
            Ok(Ended::Behind(seq)) => match latest.reaching(seq, look)? {
                // If the store cannot reach it, the next try says that it was rolled back.
                Some(next) if next.snapshot.head().seq < seq => {
                    progress.is_behind = true;
                    next
                }
                Some(next) if scope.full && outrun < OVERTAKINGS => {
                    outrun += 1;
                    next
                }
                _ => {
                    let ours = latest.snapshot.head().seq;
                    return Err(Error::Invalid(format!(
                        "{place} is covered up to seq {seq} already, and this backup is only at {ours}"
                    )));
                }
            },
            Ok(Ended::Overtaken) => {
                overtaken += 1;
                let goes_on = scope.full && overtaken < OVERTAKINGS;
                let next = if goes_on { latest.successor(look)? } else { None };
                next.ok_or_else(|| finished_first(place))?
            }
            Err(lost @ Error::Store(store::Error::Unavailable(_))) => {
                in_vain = if progress.lacking < least_lacking { 0 } else { in_vain + 1 };
                least_lacking = least_lacking.min(progress.lacking);
                let next = if in_vain < PATIENCE { latest.successor(look)? } else { None };
                next.ok_or(lost)?
            }
            Err(error) => {
                if place.ran_out_of_room() && scope.full {
                    drop(running);
                    give_room_back(place).ok();
                }
                return Err(error);
            }
        };
        tracing::info!(seq = latest.snapshot.head().seq, "the backup goes on at the latest root");
    }
}

/// Removes the packs of a full backup that does not fit, since no prune would for a long while.
/// Full backups use each other's packs, so that is left to the last one that runs.
fn give_room_back(place: &Place) -> Result<()> {
    let Some(_alone) = place.take_full_packs() else { return Ok(()) };
    let (stock, last_full) = (Stock::list(place)?, Numbers::list(place)?.last_full(place));
    place.remove(stock.of_unfinished_full(last_full).map(|(pack, _)| pack.to_string()).collect())
}

fn finished_first(place: &Place) -> Error {
    Error::Invalid(format!("another backup to {place} finished first: run this one again"))
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use shardroot_store::disk::{Disk, Lock, Mode, OsDisk};
    use shardroot_store::{Commit, Options, Store};

    use super::*;
    use crate::pack::{self, PackId};
    use crate::record::{self, Record};

    fn back_up_in_full(folder: &str, work: &Work) {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        store.commit(Commit::new().put(0, "k", "v")).unwrap();
        store.close().unwrap();
        let snapshot = Observer::open(dir.path()).unwrap().snapshot().unwrap();
        let full = Scope { full: true, ..Scope::default() };
        backup(snapshot, &Place::open(folder).unwrap(), full, work).unwrap();
    }

    #[test]
    fn room_is_not_given_back_while_another_full_backup_runs() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path().to_str().unwrap();
        let [place, other] = [(); 2].map(|()| Place::open(folder).unwrap());
        let shared = PackId { backup: pack::FULL + 1, random: 1 };
        place.put(&shared.to_string(), "of either".into()).unwrap();
        let progress = Box::new(move |_, _| give_room_back(&other).unwrap());
        back_up_in_full(folder, &Work { progress, ..Work::default() });
        assert!(Stock::list(&place).unwrap().0.contains_key(&shared));
    }

    /// A network file system passes on only the locks of plain files.
    #[test]
    fn room_is_not_given_back_while_a_full_backup_runs_on_another_machine() {
        let folder = tempfile::tempdir().unwrap();
        let place = Place::open(folder.path().to_str().unwrap()).unwrap();
        let pack = PackId { backup: pack::FULL + 1, random: 1 };
        place.put(&pack.to_string(), "of either".into()).unwrap();
        let remote = OsDisk::new(folder.path()).open("full.lock".as_ref(), Mode::Create).unwrap();
        for (lock, stays) in [(Lock::Shared, true), (Lock::None, false)] {
            assert!(remote.try_lock(lock, 0..1).unwrap());
            give_room_back(&place).unwrap();
            assert_eq!(Stock::list(&place).unwrap().0.contains_key(&pack), stays);
        }
    }

    #[test]
    fn a_full_backup_does_not_wait_for_its_users_lock_on_the_place() {
        let folder = tempfile::tempdir().unwrap();
        let of_user = File::open(folder.path()).unwrap();
        of_user.lock().unwrap();
        let place = Place::open(folder.path().to_str().unwrap()).unwrap();
        assert!(place.take_full_packs().is_some() && place.share_full_packs().is_some());
    }

    #[test]
    fn giving_room_back_spares_a_full_backup_that_the_newest_record_does_not_know_of() {
        let folder = tempfile::tempdir().unwrap();
        let place = Place::open(folder.path().to_str().unwrap()).unwrap();
        back_up_in_full(&place.to_string(), &Work::default());
        let first = Record::read(&place, 1).unwrap();
        // As release 0.2.0 writes one that shares nothing with it.
        let later = Record { number: 2, needs: Default::default(), trailer: None, ..first.clone() };
        assert!(place.put_new(&record::name(2), later.encode(&place).unwrap()).unwrap());

        give_room_back(&place).unwrap();
        Stock::list(&place).unwrap().meets(&first.needs).unwrap();
    }

    #[test]
    fn a_full_backup_after_a_record_with_no_trailer_takes_no_pack_that_a_prune_may_be_removing() {
        for is_pruned in [false, true] {
            let [dir, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let place = Place::open(folder.path().to_str().unwrap()).unwrap();
            let store = Store::open(dir.path(), Options::creating()).unwrap();
            store.commit(Commit::new().put(0, "k", "v")).unwrap();
            store.close().unwrap();
            let in_full = || {
                let snapshot = Observer::open(dir.path()).unwrap().snapshot().unwrap();
                let full = Scope { full: true, ..Scope::default() };
                let made = backup(snapshot, &place, full, &Work::default()).unwrap();
                Record::read(&place, made.number).unwrap()
            };
            let first = in_full();
            let later =
                Record { number: 2, needs: Default::default(), trailer: None, ..first.clone() };
            assert!(place.put_new(&record::name(2), later.encode(&place).unwrap()).unwrap());
            if is_pruned {
                place.shrink(&record::name(1), record::PRUNED).unwrap();
            }
            assert!(in_full().needs.0.keys().all(|pack| !first.needs.0.contains_key(pack)));
        }
    }
}
