"""Stands between the machines and an S3 server, and answers about as late as a cloud does, or worse.

    relay.py PORT WEATHER NAMESPACE...

It listens on that port of each network namespace's loopback, and the server on the next port of its own.
The file WEATHER is read for each request: a `Weather` as JSON. What became of each request goes to standard output.
"""

import asyncio
import ctypes
import json
import random
import re
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

SLOW_DOWN = b"<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>"
# A request is refused, never answered, carried out without an answer, or carried out long after its caller has gone.
MISHAPS = ["refused", "ignored", "unanswered", "late"]


@dataclass
class Weather:
    slowness: float = 1  # At 1, a write waits 100 ms at the median and 400 at p99, and any other request 30 and 120.
    failing: float = 0  # The share of requests that meet a mishap.


def listen(namespace: str, port: int) -> socket.socket:
    """It moves the calling thread there."""
    with open(namespace) as file:
        if ctypes.CDLL(None).setns(file.fileno(), 0):
            raise OSError(f"cannot enter {namespace}")
    return socket.create_server(("127.0.0.1", port), backlog=1024)


async def copy(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await source.read(1 << 20):
            target.write(data)
            await target.drain()
    target.close()


async def relay(client: asyncio.StreamReader, to_client: asyncio.StreamWriter, port: int, file: Path) -> None:
    server, to_server = await asyncio.open_connection("127.0.0.1", port)
    answers = asyncio.create_task(copy(server, to_client))
    with suppress(OSError, asyncio.IncompleteReadError):
        fate = "served"
        while fate == "served":
            head = await client.readuntil(b"\r\n\r\n")
            length = re.search(rb"(?i)\ncontent-length: *(\d+)", head)
            request = head + await client.readexactly(int(length[1]) if length else 0)
            method, weather = head.split()[0].decode(), Weather(**json.loads(file.read_text()))
            fate = random.choice(MISHAPS) if random.random() < weather.failing else "served"
            print(method, fate, flush=True)
            await asyncio.sleep(weather.slowness * (0.1 if method == "PUT" else 0.03) * random.lognormvariate(0, 0.6))
            if fate == "served":
                to_server.write(request)
                await to_server.drain()
            elif fate == "refused":
                to_client.write(b"HTTP/1.1 503 Slow Down\r\ncontent-length: %d\r\n\r\n%s" % (len(SLOW_DOWN), SLOW_DOWN))
            elif fate == "ignored":
                await client.read()
            else:
                answers.cancel()
                to_client.close()
                await asyncio.sleep(random.uniform(5, 30) * (fate == "late"))
                to_server.write(request)
                await to_server.drain()
                await server.read(1)
    answers.cancel()
    to_server.close()
    to_client.close()


async def main(port: int, file: Path, namespaces: list[str]) -> None:
    with ThreadPoolExecutor(1) as pool:
        sockets = list(pool.map(lambda it: listen(it, port), namespaces))
    servers = [await asyncio.start_server(lambda *it: relay(it[0], it[1], port + 1, file), sock=it) for it in sockets]
    await asyncio.gather(*(it.serve_forever() for it in servers))


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:]))
