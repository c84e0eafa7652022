"""Keeps what is PUT, and answers each GET with it."""

import asyncio
import sys

values: dict[bytes, bytes] = {}


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    async for line in reader:
        method, key, _ = line.split()
        head = await reader.readuntil(b"\r\n\r\n")
        headers = dict(header.split(b": ") for header in head.strip().splitlines())
        body = await reader.readexactly(int(headers[b"Content-Length"]))
        if method == b"PUT":
            values[key] = body
        value = values[key] if method == b"GET" else b""
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(value), value))
        await writer.drain()
    writer.close()


async def serve() -> None:
    server = await asyncio.start_server(answer, sys.argv[1], int(sys.argv[2]))
    await server.serve_forever()


asyncio.run(serve())
