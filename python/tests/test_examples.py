"""The chat examples in Go and Java, side by side through a leader's death and a gateway's."""

import json
import subprocess

from conftest import EXAMPLES, SHARDROOT, Cluster, run
from gateways import Gateway

LINES = 15


def test_both_show_each_message_once_and_in_one_order(processes, tmp_path, monkeypatch):
    monkeypatch.setenv("CGO_ENABLED", "0")
    monkeypatch.setenv("GOCACHE", str(tmp_path / "go"))
    subprocess.run(["go", "build", "-o", tmp_path / "chat", EXAMPLES / "chat.go"], check=True)
    cluster = Cluster(processes, tmp_path / "pool", 1, "--groups")
    gateways = [Gateway(processes, cluster.addrs) for _ in range(2)]
    room = [",".join(it.addr for it in gateways), "acme", "lunch & more"]
    programs = {"go": [tmp_path / "chat"], "java": ["java", EXAMPLES / "Chat.java"]}
    chats = {
        user: processes.start([*argv, *room, user], stdin=subprocess.PIPE)
        for user, argv in programs.items()
    }
    said, shown = [], {user: [] for user in chats}

    def say():
        texts = [f'{len(said) + n} "żółć"\t\\ 🦀' for n in range(LINES)]
        for user, chat in chats.items():
            print(*texts, sep="\n", file=chat.stdin, flush=True)
            said.extend(f"{user}: {text}\n" for text in texts)

    def hear():
        for user, chat in chats.items():
            shown[user] += [chat.stdout.readline() for _ in range(len(said) - len(shown[user]))]

    say()
    hear()
    nodes = json.loads(run(SHARDROOT, "status", "--addr", cluster.addrs))["nodes"]
    say()
    cluster.kill(next((it for it in nodes if it["role"] == "leader"), nodes[0])["addr"])
    say()
    hear()
    say()
    gateways[0].stop()
    say()
    hear()
    for user, chat in chats.items():
        chat.stdin.close()
        assert (chat.stdout.read(), chat.wait()) == ("", 0)
        own = [[it for it in lines if it.startswith(user)] for lines in (shown[user], said)]
        assert own[0] == own[1]
        posts = gateways[1].apply({"group": "acme", "get": {"lane": f"u/{user}", "key": "posts"}})
        assert posts[1]["value"] == str(len(own[1]))
    assert shown["go"] == shown["java"]
