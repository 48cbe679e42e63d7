//! One request's size harms no other, and no answer is cut short in silence.

use serde_json::{Value, json};

use super::Pool;

#[test]
fn a_request_that_no_node_would_take_fails_alone() {
    let pool = Pool::start(1);
    let put = json!({"op": "put", "key": "k", "value": "v"});
    let letter =
        |n| json!({"group": format!("u{n}"), "ops": [{"op": "delete", "lane": "l", "key": ""}]});
    let many = json!({"group": "a", "ops": [], "send": Vec::from_iter((0..60_000).map(letter))});
    let mut named = many.clone();
    named["id"] = json!({"client": "api", "n": 1});
    let get = |n| json!({"get": {"lane": format!("{n:0>250}"), "key": format!("{n:0>200}")}});
    let wide = json!({"group": "a", "reads": Vec::from_iter((0..100_000).map(get))});
    let small = [json!({"group": "a", "ops": [put]}), json!({"group": "a", "get": {"key": "k"}})];
    let [commit, read] = small;
    let results = pool.apply(&[many, commit.clone(), named, commit, wide, read]);
    let errors = Vec::from_iter(results.iter().map(|it| it["error"].as_str()));
    assert_eq!(errors, [Some("invalid"), None].repeat(3), "{results:?}");
}

#[test]
fn a_scan_under_long_names_runs_to_its_limit() {
    let (pool, group, lane) = (Pool::start(1), "g".repeat(64), "l".repeat(200));
    let put = |n| json!({"op": "put", "lane": lane, "key": format!("{n:05}"), "value": "v"});
    let scan = |scan: Value| json!({"group": group, "scan": scan});
    let results = pool.apply(&[
        json!({"group": group, "ops": Vec::from_iter((0..10_000).map(put))}),
        scan(json!({"lane": lane})),
        scan(json!({"lane": lane, "limit": 8000})),
    ]);
    assert_eq!([1, 2].map(|it| results[it]["entries"].as_array().unwrap().len()), [10_000, 8000]);
}
