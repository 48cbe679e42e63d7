use shardroot_types::Bytes;

use super::*;

fn way(tenure: Seq, interval: std::ops::Range<u64>) -> Way {
    Way { partition: 0, tenure, positions: Positions::from_iter([interval]) }
}

fn commit(routes: &mut Routes<char>, request: char, position: u64, name: Option<&'static str>) {
    let (position, name) = (Position(position), name.map(Bytes::from));
    routes.submit(Ticket { request, position, name, is_commit: true, bytes: 1, order: 0, sent: 0 });
}

/// What went out, as `a1` for request `a` under tenure 1, and `a!` if it was passed.
fn sent(routes: &mut Routes<char>, expected: &str) -> VecDeque<(Ticket<char>, WayId)> {
    let (words, tickets): (Vec<_>, _) = (routes.out.drain(..))
        .map(|out| match out {
            Out::Send(it, id, (_, tenure)) => (format!("{}{tenure}", it.request), (it, id)),
            Out::Passed(it) => (format!("{}!", it.request), (it, 0)),
        })
        .unzip();
    assert_eq!(words.join(" "), expected);
    tickets
}

#[test]
fn nothing_takes_a_new_way_until_the_old_has_decided_all_and_then_all_go_in_order() {
    let mut routes = Routes::new();
    routes.learn([way(1, 0..10), way(2, 10..20)]);
    "abc".chars().for_each(|it| commit(&mut routes, it, 5, None));
    let mut old = sent(&mut routes, "a1 b1 c1");
    routes.learn([way(3, 0..10)]);
    commit(&mut routes, 'd', 5, None);
    commit(&mut routes, 'e', 15, None);
    for _ in 0..2 {
        let (ticket, id) = old.pop_back().unwrap();
        routes.settle(id, true, Fate::Moved(ticket));
    }
    sent(&mut routes, "e2");
    routes.settle(old[0].1, true, Fate::Ran(old[0].0.sent));
    sent(&mut routes, "b3 c3 d3");
}

#[test]
fn a_callers_own_number_waits_for_its_lower_one_in_another_range() {
    let mut routes = Routes::new();
    routes.learn([way(1, 0..10)]);
    commit(&mut routes, 'a', 15, Some("api"));
    commit(&mut routes, 'b', 5, Some("other"));
    commit(&mut routes, 'c', 5, Some("api"));
    commit(&mut routes, 'd', 5, None);
    sent(&mut routes, "b1");
    routes.learn([way(2, 10..20)]);
    sent(&mut routes, "a2 c1 d1");
}

#[test]
fn a_commit_that_waits_for_its_name_holds_up_only_later_commits_of_its_group() {
    for (serves_strangers, first, then) in
        [(false, "r1 e1", "a2 b1 c1 d1 f1"), (true, "c1 r1 d1 e1 f1", "a2 b1")]
    {
        let mut routes = Routes { serves_strangers, ..Routes::new() };
        routes.learn([way(1, 0..10)]);
        commit(&mut routes, 'a', 15, Some("api"));
        commit(&mut routes, 'b', 5, Some("api"));
        commit(&mut routes, 'c', 5, None);
        let (request, position, name) = ('r', Position(5), None);
        routes.submit(Ticket {
            request,
            position,
            name,
            is_commit: false,
            bytes: 1,
            order: 0,
            sent: 0,
        });
        commit(&mut routes, 'd', 5, Some("other"));
        commit(&mut routes, 'e', 6, None);
        commit(&mut routes, 'f', 7, Some("other"));
        sent(&mut routes, first);
        routes.learn([way(2, 10..20)]);
        sent(&mut routes, then);
        assert!(routes.waiting.is_empty());
    }
}

#[test]
fn a_superseded_commit_goes_again_unless_a_later_one_may_have_run() {
    let fates: [(fn(_) -> _, _); 4] = [
        (Fate::Ran, "a! c2"),
        (|sent| Fate::Unanswered(Some(sent)), "a! c2"),
        (|_| Fate::Unanswered(None), "a2 c2"),
        (|_| Fate::Refused, "a2 c2"),
    ];
    for (of_b, expected) in fates {
        let mut routes = Routes::new();
        routes.learn([way(1, 0..10)]);
        "abc".chars().for_each(|it| commit(&mut routes, it, 5, None));
        for (it, id) in sent(&mut routes, "a1 b1 c1") {
            let fate = if it.request == 'b' { of_b(it.sent) } else { Fate::Superseded(it) };
            routes.settle(id, true, fate);
        }
        routes.learn([way(2, 0..10)]);
        sent(&mut routes, expected);
    }
}

#[test]
fn a_commit_that_was_held_is_not_passed_by_one_that_left_before_it() {
    let mut routes = Routes::new();
    routes.learn([way(1, 0..10)]);
    let (order, position) = (routes.next_order(), Position(5));
    commit(&mut routes, 'x', 6, None);
    routes.submit(Ticket {
        request: 'h',
        position,
        name: None,
        is_commit: true,
        bytes: 1,
        order,
        sent: 0,
    });
    for (it, id) in sent(&mut routes, "x1 h1") {
        let fate = if it.request == 'x' { Fate::Ran(it.sent) } else { Fate::Superseded(it) };
        routes.settle(id, true, fate);
    }
    routes.learn([way(2, 0..10)]);
    sent(&mut routes, "h2");
}

#[test]
fn a_dead_ranges_requests_are_not_handled_again_while_others_go_on() {
    const READS: usize = 1000;
    let mut routes = Routes::new();
    routes.learn([way(1, 0..10), way(2, 10..20)]);
    for _ in 0..READS {
        let position = Position(5);
        routes.submit(Ticket {
            request: 'r',
            position,
            name: None,
            is_commit: false,
            bytes: 1,
            order: 0,
            sent: 0,
        });
    }
    for (ticket, id) in sent(&mut routes, &["r1"; READS].join(" ")) {
        routes.settle(id, false, Fate::Moved(ticket));
        routes.learn([way(2, 10..20)]);
        commit(&mut routes, 'c', 15, None);
        let (ticket, id) = sent(&mut routes, "c2").remove(0).unwrap();
        routes.settle(id, true, Fate::Ran(ticket.sent));
    }
    assert_eq!(routes.waiting.joins, READS);
    assert_eq!([5, 15].map(|it| routes.bytes_waiting_at(Position(it), false)), [READS, 0]);
    routes.learn([way(3, 0..10)]);
    sent(&mut routes, &["r3"; READS].join(" "));
}

#[test]
fn requests_with_no_way_are_named_once_for_each_range_and_hint() {
    let mut routes = Routes::new();
    routes.learn([way(1, 10..20), way(2, 20..30)]);
    commit(&mut routes, 'a', 25, None);
    let (ticket, lost) = sent(&mut routes, "a2").remove(0).unwrap();
    routes.settle(lost, true, Fate::Moved(ticket));
    commit(&mut routes, 'b', 1, Some("api"));
    // This one has a way, and waits only for its name.
    commit(&mut routes, 'c', 15, Some("api"));
    [2, 7, 21, 29].into_iter().for_each(|position| commit(&mut routes, 'd', position, None));
    let hints = RangeMap::from_iter([(5..22, 8), (28..40, 9)]);
    let expected =
        [(UNKNOWN, None), (UNKNOWN, Some(8)), (lost, Some(8)), (lost, None), (lost, Some(9))];
    let found = routes.wayless(&hints);
    assert_eq!(HashSet::from_iter(found.iter().map(|it| (it.0, it.1))), HashSet::from(expected));
    let covers = |position| found.iter().any(|it| it.2.contains(&position));
    assert_eq!([2, 7, 15, 21, 29].map(covers), [true, true, false, true, true]);
}

/// Ranges split, join and move, and requests are turned back, answered and given up at random.
/// A request's order, position and name, and whether it is a commit.
type Waits = (u64, Position, Option<Bytes>, bool);

/// Whether it is a commit, and an older one of its group or its name is among those `waiting`.
fn is_behind((order, position, name, is_commit): &Waits, waiting: &[Waits]) -> bool {
    let is_ahead = |it: &Waits| it.1 == *position || name.is_some() && it.2 == *name;
    *is_commit && waiting.iter().any(|it| it.0 < *order && it.3 && is_ahead(it))
}

#[test]
fn every_request_leaves_in_order_and_none_is_left_waiting() {
    for seed in 0..500 {
        let (mut random, mut routes) = (fastrand::Rng::with_seed(seed), Routes::new());
        let (mut flying, mut ended) = (Vec::<(Ticket<()>, WayId)>::new(), 0);
        // What waits by the test's own account.
        let mut waiting = Vec::<Waits>::new();
        let mut made = 0;
        for step in 0.. {
            let is_ending = step >= 300;
            let start = random.u64(0..8);
            let interval = start..random.u64(start + 1..=8);
            let gone = match if is_ending { step % 2 * 3 } else { random.u8(0..9).into() } {
                0 => {
                    routes.learn([if is_ending { way(1000, 0..8) } else { way(step, interval) }]);
                    Vec::new()
                }
                1 if random.u8(0..4) == 0 => routes.give_up_at(&Positions::from_iter([interval])),
                2 if random.u8(0..4) == 0 => routes.give_up_while(|it| it.order % 3 > 0),
                3..6 if !flying.is_empty() => {
                    let (ticket, id) = flying.remove(random.usize(..flying.len()));
                    let (is_commit, order) = (ticket.is_commit, ticket.order);
                    if !is_ending && random.bool() {
                        waiting.push((order, ticket.position, ticket.name.clone(), is_commit));
                        routes.settle(id, is_commit, Fate::Moved(ticket));
                    } else {
                        ended += 1;
                        routes.settle(id, is_commit, Fate::Ran(ticket.sent));
                    }
                    Vec::new()
                }
                6.. => {
                    let name =
                        random.choice([None, None, Some("a"), Some("b")]).unwrap().map(Bytes::from);
                    let (position, is_commit) = (Position(start), name.is_some() || random.bool());
                    waiting.push((routes.count + 1, position, name.clone(), is_commit));
                    made += 1;
                    routes.submit(Ticket {
                        request: (),
                        position,
                        name,
                        is_commit,
                        bytes: 1,
                        order: 0,
                        sent: 0,
                    });
                    Vec::new()
                }
                _ => Vec::new(),
            };
            ended += gone.len();
            waiting.retain(|it| gone.iter().all(|ticket| ticket.order != it.0));
            while let Some(out) = routes.out.pop_front() {
                let Out::Send(ticket, id, _) = out else { panic!("none was superseded") };
                let positions = &routes.ways[&id].way.positions;
                assert!(positions.contains(ticket.position), "seed {seed}");
                let own = (ticket.order, ticket.position, ticket.name.clone(), ticket.is_commit);
                assert!(!is_behind(&own, &waiting), "seed {seed}: it passed a commit that waits");
                let is_undecided = |(it, way): &(Ticket<()>, WayId)| {
                    it.is_commit && *way != id && positions.contains(it.position)
                };
                assert!(!flying.iter().any(is_undecided), "seed {seed}: an older way is undecided");
                waiting.retain(|it| it.0 != ticket.order);
                flying.push((ticket, id));
            }
            let is_idle =
                |it: &Waits| routes.is_open(routes.range_of(it.1)) && !is_behind(it, &waiting);
            assert!(!waiting.iter().any(is_idle), "seed {seed}: one waits for nothing");
            if step > 302 && flying.is_empty() {
                break;
            }
        }
        assert!(routes.waiting.is_empty() && waiting.is_empty(), "seed {seed}");
        assert_eq!(ended, made, "seed {seed}");
    }
}
