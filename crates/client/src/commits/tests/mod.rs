mod order;
mod world;

use shardroot_wire::Line;
use tokio::time::Instant;

use super::*;
use crate::fleet::Fleet;
use crate::lane::{TICK, TICKS};

fn slot(commit: Commit) -> Slot<Request> {
    let request = Request {
        lone_fence: None,
        bare_under: None,
        foreign: commit.id.is_some(),
        commit: commit.into(),
        is_empty: false,
        may_be_void: false,
        has_letters: false,
        is_routed: false,
        is_hollow: false,
        sent_under: (0, 0),
        caller: None,
        done: Box::new(drop),
    };
    Slot { request, cost: 1, deadline: Instant::now(), sends: 0, is_named: true }
}

#[tokio::test]
async fn an_attempt_at_a_deposed_leader_fences_off_no_earlier_one() {
    let (mut commits, mut window) = (Commits::new(), Window::new());
    window.push(slot(Commit::new().put(0, "k", "v")));
    let mut is_sent_in = |term| {
        let info = pb::NodeInfo { term, fence: 100 + term, ..Default::default() };
        let line = Line::dial("127.0.0.1:1", None, &Default::default()).unwrap();
        window.rewind();
        commits.restart(&Node { addr: String::new(), line, info }, &mut window);
        let mut batch = EncodedBatch { head: Default::default(), commits: Vec::new() };
        commits.add(&mut window, &mut batch);
        window.take_late(Instant::now(), |_| true);
        !batch.commits.is_empty()
    };
    assert_eq!([5, 4, 5, 6].map(&mut is_sent_in), [true, true, true, false]);
}

#[tokio::test]
async fn a_retry_waits_for_the_attempt_that_is_on_its_way() {
    let (mut commits, mut window) = (Commits::new(), Window::new());
    let named = |number| slot(Commit::new().put(0, "k", "v").id("me", number));
    window.push(named(1));
    assert!(commits.may_send(&named(1).request, &window));
    window.advance();
    assert!(!commits.may_send(&named(1).request, &window));
    assert!(commits.may_send(&named(2).request, &window));
    window.take(0);
    assert!(commits.may_send(&named(1).request, &window));
}

#[tokio::test]
async fn a_retry_that_has_waited_gets_the_receipt_of_its_attempt() {
    let runtime = tokio::runtime::Handle::current();
    let route = Route::new(Fleet::new(Vec::new(), Default::default(), runtime), 0);
    let (mut window, (sender, outcomes)) = (Window::new(), std::sync::mpsc::channel());
    for value in ["v", "v", "another"] {
        let (mut slot, sender) =
            (slot(Commit::new().put(0, "k", value).id("me", 1)), sender.clone());
        slot.request.done = Box::new(move |it| sender.send((value, it.unwrap().seq)).unwrap());
        window.push(slot);
    }
    window.advance();
    let saved = pb::Saved {
        root: vec![0; 32].into(),
        root_seq: 7,
        positions: vec![0],
        seqs: vec![7],
        ahead: None,
    };
    let answers = pb::OutcomeBatch { saved: vec![saved], ..Default::default() };
    Commits::new().settle(answers, &mut window, &route, Instant::now()).unwrap();
    assert_eq!(Vec::from_iter(outcomes.try_iter()), [("v", 7), ("v", 7)]);
    assert_eq!(window.len(), 1, "a different commit is for the node to judge");
}

#[tokio::test]
async fn a_large_retry_waits_also_for_an_attempt_that_is_behind_another() {
    let (mut commits, mut window) = (Commits::new(), Window::new());
    let named = |number| {
        let commit = Commit::new().put(0, "k", "v").id("me", number);
        Slot { cost: 1 << 20, ..slot(commit) }
    };
    for number in [1, 2] {
        window.push(named(number));
        window.advance();
    }
    window.take_late(Instant::now(), |_| true);
    window.push(named(2));
    let mut send_all = |window: &mut Window<Request>| {
        while window.peek().is_some_and(|next| commits.may_send(&next.request, window)) {
            window.advance();
        }
        window.in_flight()
    };
    assert_eq!(send_all(&mut window), 2);
    // On a new stream, neither attempt waits for itself.
    window.rewind();
    assert_eq!(send_all(&mut window), 2);
    window.take(0).and(window.take(1)).unwrap();
    assert_eq!(send_all(&mut window), 1);
}

/// Bug 1727. No timer has fired, as just after a pause.
#[tokio::test]
async fn a_keyed_try_that_is_too_old_is_not_sent() {
    let operations_sent = |limit| {
        let (mut commits, mut window) = (Commits::new(), Window::new());
        let mut slot = slot(Commit::new().put(0, "k", "v"));
        slot.request.caller = Some(Caller::leaving_after(limit));
        window.push(slot);
        let mut batch = EncodedBatch { head: Default::default(), commits: Vec::new() };
        commits.add(&mut window, &mut batch);
        batch.commits[0].decode().ops.len()
    };
    assert_eq!([Duration::MAX, Duration::ZERO].map(operations_sent), [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_lane_ticks_only_for_as_long_as_a_request_waits() {
    let (_world, addr) = world::World::start(1).await;
    let client = crate::Client::new([addr], <_>::default()).unwrap();
    client.commit(Commit::new()).await.unwrap();
    for _ in 0..30 {
        let (before, began) = (TICKS.get(), Instant::now());
        client.commit(Commit::new()).await.unwrap();
        let due = began.elapsed().as_millis() / TICK.as_millis();
        tokio::time::sleep(10 * TICK).await;
        let ticks = TICKS.get() - before;
        assert!(ticks <= due && due <= ticks + 1, "{ticks} for {due}");
    }
}
