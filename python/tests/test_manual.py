"""The manual's start page, and the examples that go on from its cluster, as they are written."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

import shardroot
from conftest import SHARDROOT, Cluster, eventually, run
from shardroot import Client, Commit, Scan

DOCS = Path(__file__).parents[2] / "docs"


def blocks(page, language):
    return re.findall(f"```{language}\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)


def shell(script, folder):
    """The lines that `script` prints. Nothing that it starts outlives it."""
    (folder / "shardroot").symlink_to(Path(SHARDROOT).resolve())
    path = f"{folder}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    with subprocess.Popen(
        ["bash", "-ec", "trap 'kill -9 $(jobs -p) 2> /dev/null || true' EXIT\n" + script],
        env=os.environ | {"PATH": path, "TMPDIR": str(folder)},
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as bash:
        try:
            output, _ = bash.communicate(timeout=300)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(bash.pid, signal.SIGKILL)
    assert bash.returncode == 0, output
    return output.splitlines()


def test_the_start_page_deploys_serves_replaces_and_restores(tmp_path):
    _install, *steps, stop = blocks("start.md", "sh")
    later = [
        blocks("concepts/groups.md", "sh")[0],
        blocks("building/retention.md", "sh")[0],
        blocks("building/timers.md", "sh")[0],
        *blocks("building/holds.md", "sh"),
        f"shardroot apply --addr ANY <<'END'\n{blocks('reference/cli.md', 'json')[0]}END\n",
        f"python3 <<'END'\n{blocks('building/python.md', 'python')[0]}END\n",
    ]
    # The page's ports are fixed, so each run has a loopback address of its own.
    _, high, middle, low = os.getpid().to_bytes(4)
    host = f"127.{high + 1}.{middle}.{low}"
    script = "".join([*steps, "echo later\n", *later, stop])
    lines = shell(script.replace("ANY", "$addr").replace("127.0.0.1", host), tmp_path)

    assert lines.count("[b'lunch?', b'hi'] b'2'") == 2
    end = lines.index("later")
    status, load, page = map(json.loads, lines[end - 3 : end])
    members = [node["addr"] for it in status["partitions"] for node in it["nodes"]]
    assert f"{host}:7410" in members
    assert f"{host}:7411" not in members
    assert (load["loaded"], load["unchanged"]) == (6, 0)
    assert [entry["value"] for entry in page["entries"]] == ["hi", "lunch?"]
    assert sum(line.endswith(" b'hi'") for line in lines[end:]) == 3
    assert sum('"see you"' in line for line in lines[end:]) == 1
    assert not any("the code is" in line for line in lines[end:])
    assert sum('"sell at noon"' in line and '"ended"' in line for line in lines[end:]) == 1
    assert sum('"case-114"' in line for line in lines[end:]) == 3
    assert sum('"held_by"' in line for line in lines[end:]) == 1


def test_the_common_patterns_run_as_they_are_written(processes, tmp_path, capsys):
    with Client(Cluster(processes, tmp_path, 1, "--groups").addrs) as client:
        names = {**vars(shardroot), "client": client, "acme": client.group("acme")}
        exec("\n".join(blocks("building/patterns.md", "python")), names)
    conflict, listed = capsys.readouterr().out.splitlines()
    assert (conflict, listed[:18]) == ("b'c/9' b'members/eve'", "b'acme' b'c/9' b'm")
    assert sorted(value[:5] for value, _ in names["copy"].values()) == [b"00000", b"LUNCH", b"hi"]


@pytest.fixture
def pool(processes, tmp_path):
    with Client(Cluster(processes, tmp_path, 1, "--groups").addrs) as client:
        yield client


def defined_by(page, **names):
    exec("\n".join(blocks(page, "python")), names)
    return SimpleNamespace(**names)


def test_the_chat_recipes_make_a_chat_service(pool):
    chat, acme = defined_by("building/chat.md"), pool.group("acme")

    def texts(workspace, name, **options):
        return [message["text"] for _, message in chat.history(workspace, name, **options)]

    for name in ("general", "ann"), ("general", "bob"), ("lunch", "ann"), ("lunch", "bob"):
        chat.join(acme, *name)
    feed = chat.live(acme, "general")
    _, cursor = next(feed)
    feed.close()

    one, again, two = (chat.send(acme, "general", "ann", it, it) for it in ("a", "a", "b"))
    assert one == again < two
    chat.send(acme, "lunch", "ann", "c", "c")
    with pytest.raises(PermissionError):
        chat.send(acme, "general", "eve", "d", "d")
    assert texts(acme, "general") == ["b", "a"]
    assert texts(acme, "general", limit=1) + texts(acme, "general", before=two) == ["b", "a"]

    chat.mark_read(acme, "general", "bob", one)
    assert chat.chats(acme, "bob") == [("lunch", 1), ("general", 2)]
    chat.mark_read(acme, "general", "bob", two)
    assert chat.chats(acme, "bob") == [("lunch", 1), ("general", 0)]

    chat.edit(acme, "general", one, "ann", "A")
    with pytest.raises(PermissionError):
        chat.edit(acme, "general", one, "bob", "B")
    chat.react(acme, "general", two, "bob", "+1")
    chat.reply(acme, "general", two, "bob", "yes")
    around = [Scan.prefix("c/general", f"{kind}/{two}/") for kind in "rt"]
    assert [len(page.entries) for page in acme.read(around).results] == [1, 1]
    chat.delete(acme, "general", two, "ann")
    assert [len(page.entries) for page in acme.read(around).results] == [0, 0]
    assert texts(acme, "general") == ["A"]

    chat.keep_for(acme, days=30)
    chat.send(acme, "general", "ann", "e", "psst", seconds=1)
    news, feed = [], chat.live(acme, "general", cursor)
    eventually(lambda: news.extend(next(feed)[0]) or len(news) >= 6)
    assert [message and message["text"] for _, message in news] == [
        "a",
        "b",
        "A",
        None,
        "psst",
        None,
    ]

    chat.send_across(acme, "shared", "ann", "hello", "zeta", "zoe")
    eventually(lambda: texts(pool.group("zeta"), "shared") == ["hello"])
    assert chat.chats(pool.group("zeta"), "zoe") == [("shared", 1)]


def test_the_chat_recipes_work_together_with_holds_rules_and_timers(processes, tmp_path):
    addrs = Cluster(processes, tmp_path, 1, "--groups").addrs
    chat, shown = defined_by("building/chat.md"), {}

    def admin(*words):
        return run(SHARDROOT, *words, "--addr", addrs, "--group", "acme")

    def device_comes_to_show(*texts):
        for name, message in next(feed)[0]:
            if name == "reload":
                shown.clear()
                shown.update(chat.history(acme, "9"))
            else:
                shown[name] = message
        return [it["text"] for _, it in sorted(shown.items()) if it] == list(texts)

    def indexed():
        return acme.scan(Scan.prefix("u/ann", "wrote/")).entries

    with Client(addrs) as client:
        acme = client.group("acme")
        for user in "ann", "bob":
            chat.join(acme, "9", user)
        admin("legal-hold", "set", "--name", "case")
        feed = chat.live(acme, "9")
        next(feed)
        chat.keep_for(acme, days=1 / 86_400)  # The hold pauses it.

        first, second = (chat.send(acme, "9", "ann", it, it) for it in ("first", "second"))
        chat.edit(acme, "9", first, "ann", "edited")
        assert indexed()[0].version == acme.get("c/9", f"m/{first}").version
        chat.reply(acme, "9", second, "bob", "reply")
        with pytest.raises(PermissionError):
            chat.delete(acme, "9", second, "bob")
        chat.delete(acme, "9", second, "ann")
        chat.mark_read(acme, "9", "bob", first)
        assert chat.chats(acme, "bob") == [("9", 0)]

        chat.send(acme, "9", "ann", "token", "secret", seconds=1)
        eventually(lambda: len(indexed()) == 1)
        eventually(lambda: device_comes_to_show("edited") and len(shown) == 3)
        chat.mark_read(acme, "9", "bob")
        assert chat.chats(acme, "bob") == [("9", 1)]
        kept = admin("dump", "--preserved", "--lane", "c/9")
        assert all(it in str(kept) for it in ("first", "second", "reply", "secret"))

        admin("legal-hold", "remove", "--name", "case")
        eventually(device_comes_to_show)
        eventually(lambda: not indexed())
        chat.mark_read(acme, "9", "bob")
        assert chat.chats(acme, "bob") == [("9", 0)]

        chat.keep_for(acme, days=30)
        chat.send_across(acme, "9", "ann", "last", "zeta", "zoe")
        eventually(lambda: device_comes_to_show("last"))
        acme.erase()
        eventually(device_comes_to_show)


def test_the_chat_recipes_list_any_number_of_chats(pool):
    chat, acme, commit = defined_by("building/chat.md"), pool.group("acme"), Commit()
    names = [f"{number:0200}" for number in range(10_000)]
    for name in names:
        commit.put("u/ann", f"chats/{name}", name[-20:]).add("u/ann", f"unread/{name}", 1)
    acme.commit(commit)
    assert chat.chats(acme, "ann") == [(name, 1) for name in reversed(names)]


def test_the_retries_apply_a_commit_once(pool):
    retries, acme = defined_by("building/retries.md", **vars(shardroot)), pool.group("acme")
    for _ in range(2):
        retries.send_once(acme, "1", "hi")
    assert len(acme.scan(Scan.prefix("c/9", "m/")).entries) == 1

    def commit_and_lose_the_first_answer(commit, identity):
        if identity:
            return acme.commit(commit, identity)
        acme.commit(commit, own := shardroot.Identity("api", 1))
        raise shardroot.Unknown("no answer", own)

    lossy = SimpleNamespace(commit=commit_and_lose_the_first_answer)
    retries.settle(lossy, Commit().add("bob", "unread", 1))
    assert acme.get("bob", "unread").value == b"1"
