"""Bytes stored for real chat text, by block size and codec.

The text is the BYU PCC lab's Chit-Chat dataset: pip install chitchat-dataset zstandard lz4
"""

import json
import random
import time

import chitchat_dataset
import lz4.block
import zstandard

random.seed(1)
IN_A_WINDOW = 16


def entries(chats, as_json):
    """Table entries: so many neighbours stand for one conversation's part of a window."""
    lines = [it for chat in chats for turn in chat["messages"] for it in turn]
    starts = list(range(0, len(lines) - IN_A_WINDOW, IN_A_WINDOW))
    random.shuffle(starts)
    for chat, start in enumerate(starts):
        seq = 5_000_000_000
        for it in lines[start : start + IN_A_WINDOW]:
            seq += random.randrange(20_000_000)
            message = {
                "from": it["sender"][:8],
                "at": 1_799_000_000_000 + seq // 25,
                "type": "text",
                "text": it["text"],
            }
            value = (
                json.dumps(message, separators=",:", ensure_ascii=False) if as_json else it["text"]
            ).encode()
            version = bytes((2 * seq >> shift) & 127 | 128 for shift in range(0, 35, 7))
            yield b"\x19%02d/m/%020d" % (chat % 100, seq) + version + value


def blocks(listed, size):
    body, starts = b"", b""
    for entry in listed:
        starts += len(body).to_bytes(2, "little")
        body += entry
        if len(body) + len(starts) >= size:
            yield body + starts
            body, starts = b"", b""


chats = list(chitchat_dataset.Dataset().values())
for as_json in (False, True):
    taught, judged = (list(entries(half, as_json)) for half in (chats[::2], chats[1::2]))
    print(f"json={as_json}: {len(judged)} messages")
    for size in (4096, 16384, 32768):
        plain = list(blocks(judged, size))
        codecs = {"none": (bytes, bytes), "lz4": (lz4.block.compress, lz4.block.decompress)}
        words = {
            n: {"dict_data": zstandard.train_dictionary(n << 10, list(blocks(taught, 4096)))}
            for n in (16, 110)
        }
        for name, level, options in [
            ("zstd 1", 1, {}),
            ("zstd 3", 3, {}),
            ("zstd 3, 16 KiB", 3, words[16]),
            ("zstd 3, 110 KiB", 3, words[110]),
        ]:
            codecs[name] = (
                zstandard.ZstdCompressor(level, **options).compress,
                zstandard.ZstdDecompressor(**options).decompress,
            )
        for name, (pack, unpack) in codecs.items():
            start, packed, middle = time.thread_time(), list(map(pack, plain)), time.thread_time()
            assert all(unpack(block) for block in packed)
            packing, unpacking = middle - start, time.thread_time() - middle
            print(
                f"  {size:5} {name:16} {sum(map(len, packed)) / len(judged):5.1f} B a message,"
                f" pack {packing / len(judged) * 1e6:4.2f} us a message,"
                f" unpack {unpacking / len(plain) * 1e6:4.1f} us a block"
            )
