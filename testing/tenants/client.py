"""`apply` and `watch` for groups, as the command line has them, on the Python client.

Requests run concurrently, and their results are printed in line order.
"""

import argparse
import asyncio
import json
import sys
from datetime import UTC, datetime

import shardroot as sr


def commit_of(request):
    commit = sr.Commit()
    for op in request["ops"]:
        kind, *fields = op.values()
        getattr(commit, kind)(*fields)
    for it in request.get("if", ()):
        if "absent" in it:
            commit.if_absent(it["lane"], it["key"])
        else:
            commit.if_value(it["lane"], it["key"], it["value"])
    for letter in request.get("send", ()):
        commit.send(letter["group"], commit_of(letter))
    return commit


def read_of(request):
    if it := request.get("get"):
        return sr.Get(it["lane"], it["key"])
    it = request["scan"]
    return sr.Scan.prefix(it["lane"], it["prefix"], reverse=it["reverse"], limit=it["limit"])


def entry_line(entry):
    return {"key": entry.key, "value": entry.value, "version": entry.version}


def answer_line(answer):
    if isinstance(answer, sr.Page):
        return {"entries": list(map(entry_line, answer.entries))}
    return vars(answer) if answer else {"value": None}


def identity_of(client, n, born=None):
    return sr.Identity(client, n, born=born and int(born))


async def ask(client, request):
    group = client.group(request["group"])
    try:
        if "ops" in request:
            identity = identity_of(**request["id"]) if "id" in request else None
            receipt = await group.commit(commit_of(request), identity)
            return vars(receipt) | {"root": receipt.root.hex()}
        if "reads" in request:
            reads = await group.read(list(map(read_of, request["reads"])))
            return {"results": list(map(answer_line, reads.results))}
        if "get" in request:
            return answer_line(await group.get(*request["get"].values()))
        return answer_line(await group.scan(read_of(request)))
    except sr.Error as error:
        return {"error": type(error).__name__.lower(), "message": str(error)}


def emit(line):
    print(json.dumps(line, default=lambda data: data.decode(errors="replace")))


async def apply(client, _):
    lines, asked = asyncio.StreamReader(), []
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async for line in lines:
        if line.strip():
            asked.append(asyncio.create_task(ask(client, json.loads(line))))
            continue
        while asked:
            emit(await asked.pop(0))
            sys.stdout.flush()


def op_line(lane, op):
    match op:
        case sr.Put():
            return {"op": "put", "lane": lane, "key": op.key, "value": op.value}
        case sr.Delete():
            return {"op": "delete", "lane": lane, "key": op.key}
        case sr.DeleteRange():
            return {"op": "delete_range", "lane": lane, "start": op.start, "end": op.end}
    return {"op": "expire", "lane": lane, "keys": op.pattern, "before_seq": op.before_seq}


def event_lines(event):
    if isinstance(event, sr.Entries):
        return [{"group": event.group, "lane": event.lane} | entry_line(it) for it in event.entries]
    if isinstance(event, sr.GroupChange):
        line = {"group": event.group, "ops": [op_line(*it) for it in event.ops]}
    else:
        positions = [[f"{end:012x}" for end in it] for it in event.positions]
        if isinstance(event, sr.Reset):
            return [{"reset": positions}]
        line = {"positions": positions, "ops": [op_line(None, it) for it in event.ops]}
    return [line | {"seq": event.seq, "time": datetime.fromtimestamp(event.time, UTC).isoformat()}]


async def watch(client, args):
    source = client.group(args.group) if args.group else client
    async for batch in source.follow(args.after, lanes=args.lane, snapshot=args.snapshot):
        for event in batch.events:
            for line in event_lines(event):
                emit(line)
        emit({"cursor": batch.cursor})
        sys.stdout.flush()
        if args.no_follow and batch.caught_up:
            return


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("apply", "watch"))
    for flag in ("addr", "timeout", "tls-ca", "tls-cert", "tls-key", "group"):
        parser.add_argument(f"--{flag}")
    # This client has no setting for follower reads, so that flag does nothing.
    for flag in ("groups", "snapshot", "no-follow", "follower-reads"):
        parser.add_argument(f"--{flag}", action="store_true")
    parser.add_argument("--from", dest="after")
    parser.add_argument("--lane", action="append")
    args = parser.parse_args()
    tls = sr.Tls(args.tls_ca, args.tls_cert, args.tls_key)
    timeout = int(args.timeout.removesuffix("ms")) / 1000
    async with sr.AsyncClient(args.addr, timeout=timeout, tls=tls) as client:
        await (apply if args.command == "apply" else watch)(client, args)


asyncio.run(main())
