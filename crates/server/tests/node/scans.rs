//! Scans stay within their range, and many of them end with cursors.

use shardroot_client::{Answer, Commit, Read, Scan};
use shardroot_wire::pb;

use crate::support::Rig;

#[tokio::test]
async fn no_cursor_leads_out_of_a_scans_range() {
    let rig = Rig::start().await;
    rig.store.commit(Commit::new().put(0, "a/1", "").put(0, "b/1", "").put(0, "c/1", "")).unwrap();
    for (reverse, cursor, count) in
        [(false, "", 1), (false, "a/1", 1), (false, "c", 0), (true, "z", 1), (true, "a/1", 0)]
    {
        let scan = pb::Scan::from(Scan { reverse, ..Scan::prefix(0, "b/") });
        let scan = Some(pb::Scan { cursor: Some(cursor.into()), ..scan });
        let answer = rig.rpc().scan(pb::ScanRequest { header: None, scan }).await.unwrap();
        let entries = answer.into_inner().page.unwrap().entries;
        assert_eq!(Vec::from_iter(entries.iter().map(|it| &it.key)), vec!["b/1"; count]);
    }
}

#[tokio::test]
async fn scans_past_the_size_of_one_read_get_a_cursor_at_their_first_key() {
    let rig = Rig::start().await;
    rig.store.commit(Commit::new().put(0, "k", vec![0; 8 << 20])).unwrap();
    let mut reads = vec![Read::Scan(Scan::all(0)); 9];
    reads.push(Read::Get { shard: 0, key: "k".into() });
    for found in [rig.store.read(&reads).unwrap(), rig.client().read(reads).await.unwrap()] {
        let pages = found.answers.iter().filter_map(|answer| match answer {
            Answer::Page(page) => Some((page.entries.len(), page.cursor.clone())),
            Answer::Value(_) => None,
        });
        let expected = [vec![(1, None); 4], vec![(0, Some("k".into())); 5]].concat();
        assert_eq!(Vec::from_iter(pages), expected);
    }
}

/// Each commit changes both ends of the range, and one is saved before every reply.
#[tokio::test]
async fn a_long_scan_has_one_root_and_keeps_to_its_limits() {
    let rig = Rig::start().await;
    let fill = |commit: Commit, at| commit.put(0, format!("k{at:02}"), vec![at; 100 << 10]);
    rig.store.commit((0..40).fold(Commit::new(), fill)).unwrap();
    let (store, client) = (rig.store.clone(), rig.client());
    let both_ends = move || _ = store.commit(Commit::new().add(0, "a", 1).add(0, "z", 1)).unwrap();
    both_ends();
    rig.proxy.before_replies(both_ends);

    let whole = client.scan(Scan::all(0)).await.unwrap();
    assert_eq!((whole.entries.len(), whole.cursor), (42, None));
    assert_eq!(whole.entries[0].value, whole.entries[41].value);
    let middle = Scan::prefix(0, "k");
    for scan in [middle.clone().reverse().limit(25), Scan { max_bytes: 3 << 20, ..middle }] {
        assert!(client.scan(scan.clone()).await.unwrap() == rig.store.scan(scan).unwrap());
    }
}
