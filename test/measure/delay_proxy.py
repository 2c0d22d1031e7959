"""Forward TCP on loopback with a delay in each direction. Usage: delay_proxy.py PORT TARGET_PORT SECONDS."""

import asyncio
import sys
from contextlib import suppress


async def forward_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Copy until the end of the input, without a bandwidth limit."""
    loop, delay = asyncio.get_running_loop(), float(sys.argv[3])
    with suppress(ConnectionError):
        while (data := await reader.read(1 << 20)) and not writer.is_closing():
            loop.call_later(delay, writer.write, data)
    loop.call_later(delay, writer.close)


async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Connect a caller to the target."""
    target_reader, target_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(forward_stream(reader, target_writer), forward_stream(target_reader, writer))


async def run_proxy() -> None:
    """Serve until the process is killed."""
    server = await asyncio.start_server(serve_connection, "127.0.0.1", int(sys.argv[1]))
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(run_proxy())
