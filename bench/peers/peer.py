"""One peer of scenario.yaml's network, in Python."""

import asyncio
import hashlib
import json
import random
import sys


def make_block(number: int) -> dict[str, object]:
    return {"number": number, "text": hashlib.sha256(str(number).encode()).hexdigest() * 64}


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    number = int((await reader.readuntil(b"\r\n\r\n")).split()[1][1:])
    writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(make_block(number)).encode())
    await writer.drain()
    writer.close()


async def main(peers: int, rounds: int) -> None:
    server = await asyncio.start_server(serve, "0.0.0.0", 8000, backlog=1024)
    await asyncio.sleep(10)
    for _ in range(rounds):
        peer, number = int(peers * random.random() ** 4), random.randrange(1_000_000)
        reader, writer = await asyncio.open_connection(f"peer{peer}", 8000)
        writer.write(f"GET /{number} HTTP/1.0\r\n\r\n".encode())
        _, body = (await reader.read()).split(b"\r\n\r\n")
        writer.close()
        assert json.loads(body) == make_block(number)
        await asyncio.sleep(0.25)
    print("all blocks were right", flush=True)
    await server.serve_forever()


asyncio.run(main(int(sys.argv[1]), int(sys.argv[2])))
