"""The cluster of the other tests uses TLS, which BulkConnection does not serve."""

import random
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from stripeseal import Client, UnavailableError

CONTENT = random.Random(0).randbytes(3 << 20)
PART_SIZE = 64 << 10


@contextmanager
def serve_content(sent_size: int, pause_seconds: float) -> Iterator[Client]:
    """Answer one request with one chunk of CONTENT, of which `sent_size` bytes are sent."""
    with socket.create_server(("127.0.0.1", 0)) as listener:

        def send_response() -> None:
            connection, _ = listener.accept()
            with connection:
                connection.recv(1 << 16)
                connection.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n" % len(CONTENT))
                for offset in range(0, sent_size, PART_SIZE):
                    connection.sendall(CONTENT[offset : offset + PART_SIZE])
                    time.sleep(pause_seconds)
                if sent_size == len(CONTENT):
                    connection.sendall(b"\r\n0\r\n\r\n")

        server = threading.Thread(target=send_response)
        server.start()
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with Client("tiles", endpoint, access_key="a", secret_key="s", timeout=2, retry_timeout=0) as client:
            yield client
        server.join()


@pytest.mark.parametrize("pause_seconds", [0, 0.05])
def test_chunk_may_take_longer_than_the_timeout(pause_seconds: float) -> None:
    with serve_content(len(CONTENT), pause_seconds) as client:
        assert client.get_range("tile", 0) == CONTENT


def test_truncated_chunk_is_an_error() -> None:
    with serve_content(len(CONTENT) // 2, 0) as client, pytest.raises(UnavailableError, match="IncompleteRead"):
        client.get_range("tile", 0)
