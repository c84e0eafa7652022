"""A server that answers each line with its SHA-256, and a client that checks the answers."""

import asyncio
import hashlib
import os
import sys

PORT = 7000


def digest(line):
    return hashlib.sha256(line).hexdigest().encode() + b"\n"


async def answer(reader, writer):
    async for line in reader:
        writer.write(await asyncio.to_thread(digest, line))
        await writer.drain()
    writer.close()


async def serve():
    server = await asyncio.start_server(answer, port=PORT)
    await server.serve_forever()


async def converse(host):
    reader, writer = await asyncio.open_connection(host, PORT)
    right = 0
    for size in range(1000, 11000, 1000):
        line = os.urandom(size).hex().encode() + b"\n"
        writer.write(line)
        right += await reader.readline() == digest(line)
        await asyncio.sleep(0.1)
    writer.close()
    await writer.wait_closed()
    return right


async def ask(host):
    counts = await asyncio.gather(*(converse(host) for _ in range(20)))
    print(sum(counts), "digests are right")


asyncio.run(serve() if sys.argv[1] == "serve" else ask(sys.argv[2]))
