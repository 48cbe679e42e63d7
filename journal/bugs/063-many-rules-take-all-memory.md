# 63. One commit of retention rules took gigabytes

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** 30,000 rules took a node with a budget of 256 MiB past 900 MiB, and again at each restart.

**Cause.** Each rule kept a version for every shard, and rules had no limit.

**Fix.** A store may have 4,096 rules, with 1 MiB of patterns. The order stage checks that, after retries are recognised, and only
for a commit that adds to them. All rules together keep about a million versions: beyond that, neighbouring shards share one. So a
store that already has more rules opens within its budget.

**Test.** `rules::a_rule_past_the_limit_is_invalid_and_the_others_can_still_be_changed`, and
`rules::the_most_rules_there_can_be_are_all_carried_out_on_time` for shards that share a version. On the old code the 4,097th rule
was saved, and keys were late. `stuck/many-rules-take-all-memory` holds, at 29 MiB.

**Cost.** A new limit. With more than 256 rules on 4,096 shards, a pass searches some shards that have nothing due.
