use std::cell::Cell;

use super::*;

/// One partition has every receiver.
#[derive(Default)]
struct One {
    partition: Cell<u32>,
    silent: Cell<Holder>,
}

impl Atlas for One {
    fn guess_from(&self, position: u64) -> (Holder, Range<u64>) {
        (Some(self.partition.get()), position..Positions::all().hull().end)
    }

    fn is_silent(&self, holder: Holder) -> bool {
        holder == self.silent.get()
    }
}

fn outbox(number: usize) -> Outbox {
    Outbox::new(b"channel", format!("user/{number}").as_bytes())
}

fn begin(lines: &mut Lines, atlas: &One, mut couriers: usize) -> Vec<Turn> {
    let courier = |_| couriers.checked_sub(1).map(|left| couriers = left);
    lines.begin(atlas, courier).into_iter().map(|it| it.0).collect()
}

/// Bugs 1869 and 1778, and lead 1910.
#[test]
fn a_burst_is_left_to_the_search_and_a_lone_letter_passes_it() {
    let (mut lines, atlas) = (Lines::default(), One::default());
    let (burst, lone) = (4 * MOST, Outbox::new(b"ann", b"bob"));
    for (number, class) in (0..burst).zip([Class::Wide, Class::Kept].into_iter().cycle()) {
        lines.add(&atlas, outbox(number), class);
    }
    lines.add(&atlas, lone.clone(), Class::Kept);
    lines.add(&atlas, lone.clone(), Class::Prompt);
    assert!(lines.known.len() <= MOST && lines.tickets <= MOST);
    assert!(begin(&mut lines, &atlas, 3).iter().any(|it| it.ticket.outbox == lone));
    for (number, filed) in (0..burst).zip([Filed::Waiting, Filed::Kept].into_iter().cycle()) {
        let (outbox, is_known) = (outbox(number), lines.known.contains_key(&outbox(number)));
        assert!(is_known || lines.unsearched(filed).contains(Position::of(&outbox.to)));
    }
}

/// Bug 1774.
#[test]
fn a_silent_partition_gets_one_round_a_tick_and_all_follow_once_it_answers() {
    for is_moved in [false, true] {
        let (mut lines, atlas) = (Lines::default(), One::default());
        (0..1000).for_each(|it| lines.add(&atlas, outbox(it), Class::Prompt));
        atlas.silent.set(Some(0));
        for _ in 0..10 {
            lines.tick(Instant::now());
            let [probe] = begin(&mut lines, &atlas, 512).try_into().ok().unwrap();
            lines.end(&atlas, probe, Err("down".into()));
            assert!(begin(&mut lines, &atlas, 512).is_empty());
            assert_eq!(lines.room(&atlas, Some(0), Class::Found), 0);
        }
        assert_eq!(Vec::from_iter(lines.troubles(Duration::ZERO)), [(Some(0), "down")]);

        if is_moved {
            atlas.partition.set(1)
        } else {
            atlas.silent.set(None)
        }
        lines.sort(&atlas);
        lines.tick(Instant::now());
        let turns = begin(&mut lines, &atlas, usize::MAX);
        assert_eq!(turns.len(), 1000);
        turns.into_iter().for_each(|it| lines.end(&atlas, it, Ok(false)));
        lines.tick(Instant::now());
        assert!(lines.is_idle() && lines.tickets == 0 && lines.known.is_empty());
    }
}

#[test]
fn outboxes_that_keep_failing_are_tried_at_a_fixed_rate_and_hold_up_no_other() {
    let (mut lines, atlas, began) = (Lines::default(), One::default(), Instant::now());
    (0..5000).for_each(|it| lines.add(&atlas, outbox(it), Class::Wide));
    let fail_all = |lines: &mut Lines| {
        let turns = begin(lines, &atlas, usize::MAX);
        turns.into_iter().map(|it| lines.end(&atlas, it, Err("full".into()))).count()
    };
    assert_eq!(fail_all(&mut lines), 5000);
    let tried = (0..80).map(|tick| {
        lines.tick(began + TICK * tick);
        fail_all(&mut lines) + fail_all(&mut lines)
    });
    assert_eq!(tried.sum::<usize>(), 80 * FEW);
    lines.add(&atlas, outbox(5000), Class::Prompt);
    assert_eq!(begin(&mut lines, &atlas, usize::MAX).len(), 1);
}

#[test]
fn news_during_a_round_brings_another() {
    let (mut lines, atlas) = (Lines::default(), One::default());
    lines.add(&atlas, outbox(0), Class::Found);
    let turn = begin(&mut lines, &atlas, 9).pop().unwrap();
    lines.add(&atlas, outbox(0), Class::Prompt);
    assert!(begin(&mut lines, &atlas, 9).is_empty());
    lines.end(&atlas, turn, Ok(false));
    assert_eq!(begin(&mut lines, &atlas, 9).len(), 1);
}
