"""Falsifies a good history, one way at a time. The named check must then fail."""

import json
import pickle
from dataclasses import replace

import chat
from record import Tally, digest
from replay import judge

# All lies are about this one. It receives letters, and has a feed but no rule of its own.
GROUP = chat.RECEIVERS[0]
LIES = []


def caught_by(check):
    return lambda lie: LIES.append((lie, check))


class TooThin(Exception):
    """The history has nothing that a lie could falsify."""


def some(items):
    if not (items := list(items)):
        raise TooThin
    return items


def middle(items):
    items = some(items)
    return items[len(items) // 2]


def pick(history, test, outcome="ok"):
    calls = (it for it in history.calls if it.request["group"] == GROUP)
    return middle(it for it in calls if it.outcome == outcome and test(it))


def saved(history, test=lambda _: True):
    return pick(history, lambda it: it.is_commit and "id" not in it.request and test(it))


def writes_to_group(call):
    return any(it["group"] == GROUP for it in call.request.get("send", ()))


def counts(history):
    count = {"group": GROUP, "get": {"lane": "", "key": "count"}}
    return some(it for it in history.calls if it.request == count and "version" in it.result)


def last_dump(history, kind):
    """Gives it out as another kind."""
    call = some(it for it in history.calls if it.request == {"group": GROUP, "dump": "node"})[-1]
    call.request["dump"] = kind
    return call


def fed(history, word, snapshot=False):
    """A feed's lines, and the place of one that has `word`."""
    feeds = (it for it in history.feeds if it.snapshot == snapshot)
    places = ((it.lines, at) for it in feeds for at, line in enumerate(it.lines) if word in line)
    return some(places)[-1]


@caught_by("Groups: receipts hold")
def lost_commit(history):
    call = saved(history)
    history.orders[GROUP].remove((call.result["seq"], call.tag))


@caught_by("Groups: each was sent, and applied once")
def applied_twice(history):
    history.orders[GROUP].append((2**50, history.orders[GROUP][0][1]))


@caught_by("Groups: each was sent, and applied once")
def phantom(history):
    history.orders[GROUP].append((2**50, "nobody's"))


@caught_by("Groups: a failed commit never appears")
def refused_but_applied(history):
    saved(history).result = {"error": "refused"}


@caught_by("Groups: unknown only by a timeout")
def patient_client_gives_up(history):
    saved(history, lambda it: "patient" in it.stream).result = {"error": "unknown"}


@caught_by("Groups: a retry gets its receipt")
def retry_with_another_root(history):
    call = saved(history)
    history.calls.append(replace(call, sent=call.received, result=call.result | {"root": "00"}))


@caught_by("Groups: appended keys")
def wrong_appended_key(history):
    saved(history).result["appended"][0] += "0"


@caught_by("Groups: real-time order")
def applied_before_it_was_sent(history):
    saved(history).sent += 60


@caught_by("Groups: one client's order")
def lines_out_of_order(history):
    saved(history, lambda it: it.stream == "rust-patient").sent -= 60


@caught_by("Groups: conditions held")
def ignored_condition(history):
    saved(history).request["if"] = [{"lane": "", "key": "count", "absent": True}]


@caught_by("Groups: a conflict had a cause")
def false_conflict(history):
    del pick(history, bool, "conflict").request["if"]


@caught_by("Groups: linearizable reads")
def stale_read(history):
    counts(history)[-1].result = counts(history)[0].result


@caught_by("Groups: linearizable reads")
def read_of_the_future(history):
    counts(history)[0].result = counts(history)[-1].result


@caught_by("Groups: linearizable reads")
def scan_skips_a_key(history):
    def has_messages(call):
        return len(call.result.get("entries", ())) > 2 and call.request["scan"]["prefix"] == "m/"

    entries = pick(history, has_messages).result["entries"]
    entries.remove(middle(entries))


@caught_by("Dumps: node")
def torn_dump(history):
    last_dump(history, "node").result["digest"] = "00"


@caught_by("Dumps: fresh")
def old_dump_called_fresh(history):
    last_dump(history, "fresh").result |= {"commits": 0, "digest": digest([])}


@caught_by("Dumps: backup at")
def backup_from_after_its_time(history):
    call = last_dump(history, "backup at")
    call.sent = call.received = call.sent - 60


@caught_by("Letters: each arrives, in order")
def lost_letter(history):
    tag = f"{saved(history, writes_to_group).tag}>{GROUP}"
    history.orders[GROUP] = [it for it in history.orders[GROUP] if it[1] != tag]


@caught_by("Letters: each arrives, in order")
def letters_out_of_order(history):
    letters = [tag for _, tag in history.orders[GROUP] if ">" in tag]
    history.orders[GROUP] = [
        (seq, letters.pop() if ">" in tag else tag) for seq, tag in history.orders[GROUP]
    ]


@caught_by("Letters: none from an unsaved commit")
def letter_of_a_conflict(history):
    call = pick(history, lambda it: "id" not in it.request, "conflict")
    call.request["send"] = [{"group": GROUP, "ops": chat.marks(f"{call.tag}>{GROUP}")}]
    history.orders[GROUP].append((2**50, f"{call.tag}>{GROUP}"))


@caught_by("Feed: has all that was saved")
def feed_ends_early(history):
    lines, at = fed(history, chat.ORDER)
    del lines[at]


@caught_by("Feed: each commit once, as applied, in order")
def feed_repeats(history):
    lines, at = fed(history, chat.ORDER)
    lines.insert(at, lines[at])


@caught_by("Feed: each commit once, as applied, in order")
def feed_skips(history):
    history.feeds[0].lines.remove(middle(it for it in history.feeds[0].lines if chat.ORDER in it))


@caught_by("Feed: a snapshot is at one root")
def snapshot_lacks_a_key(history):
    lines, at = fed(history, '"version"', snapshot=True)
    del lines[at]


@caught_by("Feed: resets only a snapshot")
def needless_reset(history):
    history.feeds[0].lines.append('{"reset": []}')


@caught_by("Retention: never early, by feeds")
def early_expiry(history):
    lines = history.feeds[1].lines
    at = some(at for at, line in enumerate(lines) if "before_seq" in line)[0]
    (line := json.loads(lines[at]))["ops"][0]["before_seq"] = 2**50
    lines[at] = json.dumps(line)


@caught_by("Retention: never early, by reads")
def expiry_with_no_rule(history):
    pick(history, lambda it: "final" in it.stream and it.result["entries"]).result["entries"].pop()


@caught_by("Retention: due keys go")
def key_outlives_its_rule(history):
    call = pick(history, lambda it: "final" in it.stream)
    call.result["entries"].append({"key": chat.POOL_RULE[0], "value": "", "version": 1})


@caught_by("Retention: an age never gains")
def age_gains(history):
    ages = pick(history, lambda it: it.result.get("ages")).result["ages"]
    ages[0] = ages[0][0], ages[0][1] + 60


@caught_by("Certificates: all else is denied")
def foreign_commit_is_saved(history):
    saved(history).stream = "rust-limited"


def narrowed(history):
    """What concerns `GROUP`, which is quick to judge."""
    calls = [it for it in history.calls if it.request["group"] == GROUP or writes_to_group(it)]
    feeds = [
        replace(
            feed, lines=[it for it in feed.lines if json.loads(it).get("group", GROUP) == GROUP]
        )
        for feed in history.feeds
    ]
    return replace(history, calls=calls, feeds=feeds, orders={GROUP: history.orders[GROUP]})


def check_lies(history):
    tally, honest = Tally(), pickle.dumps(narrowed(history))
    tally.check("Forgeries: the honest history passes", not judge(pickle.loads(honest)).violations)
    for lie, check in LIES:
        try:
            lie(forged := pickle.loads(honest))
        except TooThin:
            tally.check("Forgeries: each can be told, given enough --seconds", False, lie.__name__)
            continue
        is_caught = any(name.startswith(check) for name, _ in judge(forged).violations)
        tally.check("Forgeries: each is caught by its own check", is_caught, lie.__name__)
    return tally
