"""Checks that the retry of each client undoes no later write, and that its second, equal call takes effect.

The arguments are a directory for files, and the Python that has pyarrow. AWS_ENDPOINT_URL is a gateway without TLS.
"""

import concurrent.futures
import contextlib
import http.client
import os
import re
import select
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

import boto3  # type: ignore[import-not-found, import-untyped, unused-ignore]

BUCKET = "retries"
ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
DIRECTORY, PYARROW_PYTHON = Path(sys.argv[1]), sys.argv[2]
SOURCE = DIRECTORY / "tile"
CONTENT, LATER_CONTENT = b"first", b"later"
# A second call relies on the gateway's knowledge of these defaults.
MAX_ATTEMPT_COUNTS = {"aws": 3, "s5cmd": 11, "rclone": 30}
# More than the defaults of the AWS CLI, and fewer than the gateway assumes for an unknown client.
RAISED_ATTEMPT_COUNT = 5
STORE = boto3.client("s3")
CURL = [
    *f"curl --fail --silent --retry {RAISED_ATTEMPT_COUNT - 1} --retry-all-errors --retry-delay 1".split(),
    *["--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"],
    *["--user", f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"],
]

BOTO3_SCRIPT = """
import boto3, sys
operation, bucket, key, path = sys.argv[1:]
client = boto3.client("s3")
client.upload_file(path, bucket, key) if operation == "put" else client.delete_object(Bucket=bucket, Key=key)
"""
# Each worker inherits the generator of invocation IDs.
PYARROW_SCRIPT = """
import multiprocessing, os, pyarrow.fs, sys, time
operations, bucket, key, path = sys.argv[1:]
def connect():
    return pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], allow_delayed_open=True)
def run_operation(operation):
    if operation == "delete":
        return connect().delete_file(f"{bucket}/{key}")
    with connect().open_output_stream(f"{bucket}/{key}") as stream:
        stream.write(open(path, "rb").read())
connect().get_file_info(bucket)
for operation in operations.split(","):
    worker = multiprocessing.get_context("fork").Process(target=run_operation, args=[operation])
    worker.start()
    worker.join()
    assert worker.exitcode == 0
    time.sleep(1)  # Equal calls in one second may get 500.
"""


class LossyRelay(socketserver.ThreadingTCPServer):
    """Discards the first successful response to a write of key, calls on_loss, and closes that connection.

    With resets_gateway, the gateway gets a reset, as from a host that has not read the response.
    """

    daemon_threads = True

    def __init__(self, key: str, on_loss: Callable[[], object], resets_gateway: bool = False) -> None:
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.key, self.on_loss, self.has_lost = key.encode(), on_loss, False
        self.attempt_count, self.resets_gateway = 0, resets_gateway
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()


class RelayHandler(socketserver.BaseRequestHandler):
    server: LossyRelay

    def handle(self) -> None:
        target = urllib.parse.urlsplit(ENDPOINT)
        with contextlib.suppress(OSError), socket.create_connection((target.hostname, target.port or 80)) as gateway:
            request = response = b""
            while data := (ready := select.select([self.request, gateway], [], [])[0][0]).recv(1 << 16):
                if ready is self.request:
                    request += data
                    gateway.sendall(data)
                elif b"\r\n\r\n" in (response := response + data):
                    is_write = request.startswith((b"PUT", b"DELETE", b"POST")) and self.server.key in request
                    is_write = is_write and not re.match(rb"[^ ]+ [^ ]*[?&](partNumber|uploads)\b", request)
                    is_interim = response.startswith(b"HTTP/1.1 1")
                    self.server.attempt_count += is_write and not is_interim
                    if is_write and response.startswith(b"HTTP/1.1 2") and not self.server.has_lost:
                        self.server.has_lost = True
                        self.server.on_loss()
                        if self.server.resets_gateway:
                            gateway.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                        return
                    self.request.sendall(response)
                    request, response = request if is_interim else b"", b""


def run_client(client: str, operation: str, key: str, endpoint: str) -> subprocess.CompletedProcess[str]:
    url, remote, is_put = f"s3://{BUCKET}/{key}", f"store:{BUCKET}/{key}", operation == "put"
    aws_arguments = ["cp", str(SOURCE), url] if is_put else ["rm", url]
    commands: dict[str, list[str | Path]] = {
        "aws": ["aws", "s3", *aws_arguments],
        "s5cmd": ["s5cmd", "cp", SOURCE, url] if is_put else ["s5cmd", "rm", url],
        "rclone": ["rclone", "copyto", SOURCE, remote] if is_put else ["rclone", "deletefile", remote],
        "raised-aws": ["env", f"AWS_MAX_ATTEMPTS={RAISED_ATTEMPT_COUNT}", "aws", "s3", *aws_arguments],
        "lowered-aws": ["env", "AWS_MAX_ATTEMPTS=2", "aws", "s3", *aws_arguments],
        "curl": [*CURL, f"{endpoint}/{BUCKET}/{key}", *(["-T", str(SOURCE)] if is_put else ["-X", "DELETE"])],
        "rclone-copy": ["rclone", "copyto", f"store:{BUCKET}/source", remote],
        "rclone-multipart": ["rclone", "copyto", "--s3-upload-cutoff", "0", SOURCE, remote],
        "boto3": [sys.executable, "-c", BOTO3_SCRIPT, operation, BUCKET, key, SOURCE],
        "pyarrow": [PYARROW_PYTHON, "-c", PYARROW_SCRIPT, operation, BUCKET, key, SOURCE],
    }
    endpoints = dict.fromkeys(["AWS_ENDPOINT_URL", "S3_ENDPOINT_URL", "RCLONE_CONFIG_STORE_ENDPOINT"], endpoint)
    return subprocess.run(commands[client], env=os.environ | endpoints, capture_output=True, text=True, check=False)


def read_tile(key: str) -> bytes | None:
    try:
        return bytes(STORE.get_object(Bucket=BUCKET, Key=key)["Body"].read())
    except STORE.exceptions.NoSuchKey:
        return None


def write_tile(key: str, content: bytes | None) -> None:
    if content is None:
        STORE.delete_object(Bucket=BUCKET, Key=key)
    else:
        STORE.put_object(Bucket=BUCKET, Key=key, Body=content)


def check_lost_response(client: str, operation: str) -> None:
    key, later = f"{client}/lost-{operation}", None if operation == "put" else LATER_CONTENT
    write_tile(key, b"old")
    with LossyRelay(key, lambda: write_tile(key, later), client in ("curl", "raised-aws")) as relay:
        result = run_client(client, operation, key, relay.endpoint)
        relay.shutdown()
    assert relay.has_lost, f"{key}: no response was lost: {result.stderr}"
    assert read_tile(key) == later, f"{key}: the retry has undone a later write"
    assert client != "boto3" or result.returncode == 0, f"{key}: the retry did not get its first result"
    # A retry with an ID gets its first result, as that of the AWS CLI 2.36 does.
    if operation == "put" and client in MAX_ATTEMPT_COUNTS and result.returncode != 0:
        assert relay.attempt_count == MAX_ATTEMPT_COUNTS[client], f"{key}: {relay.attempt_count} attempts"


def check_equal_call(client: str) -> None:
    """Another process makes the same call before the retry. Its refusals must not count as those of the retry."""
    key = f"{client}/equal-call"

    def make_equal_call() -> None:
        write_tile(key, LATER_CONTENT)
        run_client(client, "delete", key, ENDPOINT)
        write_tile(key, LATER_CONTENT)

    write_tile(key, b"old")
    with LossyRelay(key, make_equal_call, resets_gateway=True) as relay:
        result = run_client("aws" if client == "lowered-aws" else client, "delete", key, relay.endpoint)
        relay.shutdown()
    assert relay.has_lost, f"{key}: no response was lost: {result.stderr}"
    assert read_tile(key) == LATER_CONTENT, f"{key}: the retry has undone a later write"


def check_second_call(client: str, operation: str) -> None:
    key, expected = f"{client}/second-{operation}", CONTENT if operation == "put" else None
    for _ in range(2):
        write_tile(key, None if operation == "put" else LATER_CONTENT)
        result = run_client(client, operation, key, ENDPOINT)
        if client != "boto3" and "outcome of the write is unknown" in result.stderr and result.returncode != 0:
            result = run_client(client, operation, key, ENDPOINT)  # A new leader counts the attempts from zero.
        assert result.returncode == 0, f"{key}: {result.stderr}"
        assert read_tile(key) == expected, f"{key}: the call had no effect"


def check_bucket_deletion() -> None:
    name = "recreated"
    command = ["aws", "s3", "rb", f"s3://{name}", "--endpoint-url"]
    STORE.create_bucket(Bucket=name)
    with LossyRelay(name, lambda: STORE.create_bucket(Bucket=name)) as relay:
        result = subprocess.run([*command, relay.endpoint], capture_output=True, text=True, check=False)
        relay.shutdown()
    assert relay.has_lost, f"{name}: no response was lost: {result.stderr}"
    assert name in [bucket["Name"] for bucket in STORE.list_buckets()["Buckets"]], "a retry has deleted a later bucket"
    subprocess.run([*command, ENDPOINT], capture_output=True, check=True)


def check_forked_workers() -> None:
    for operations, expected in [("put,delete,put", CONTENT), ("put,delete,put,delete", None)]:
        key = f"forked/{len(operations)}"
        result = run_client("pyarrow", operations, key, ENDPOINT)
        assert result.returncode == 0, f"{key}: {result.stderr}"
        assert read_tile(key) == expected, f"{key}: the last of {operations} had no effect"


def check_resent_presigned_put() -> None:
    key = "presigned/tile"
    url = urllib.parse.urlsplit(STORE.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": key}))

    def send_put(reads_response: bool) -> int:
        with contextlib.closing(http.client.HTTPConnection(url.netloc)) as connection:
            connection.request("PUT", f"{url.path}?{url.query}", CONTENT)
            if reads_response:
                return connection.getresponse().status
            while read_tile(key) is None:  # The first bytes of a response can precede its write.
                time.sleep(0.01)
            select.select([connection.sock], [], [])  # A close with unread input resets the connection.
            return 0

    for _ in range(20):
        assert send_put(reads_response=True) == 200, f"{key}: a second use of the URL has failed"
        write_tile(key, None)
    send_put(reads_response=False)
    write_tile(key, None)
    assert send_put(reads_response=True) == 500 and read_tile(key) is None, f"{key}: a copy has undone a delete"
    assert send_put(reads_response=True) == 200 and read_tile(key) == CONTENT, f"{key}: a retry has failed"


def main() -> None:
    SOURCE.write_bytes(CONTENT)
    STORE.create_bucket(Bucket=BUCKET)
    write_tile("source", CONTENT)
    # Most of the time is the backoff of s5cmd and rclone.
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        checks = [
            executor.submit(check, client, operation)
            for check in (check_lost_response, check_second_call)
            for client in ("s5cmd", "rclone", "aws", "boto3", "pyarrow", "raised-aws", "curl")
            for operation in ("put", "delete")
        ]
        checks += [
            executor.submit(check, client, "put")
            for check in (check_lost_response, check_second_call)
            for client in ("rclone-copy", "rclone-multipart")
        ]
        checks += [executor.submit(check_equal_call, client) for client in ("lowered-aws", "rclone")]
        checks.append(executor.submit(check_bucket_deletion))
        check_forked_workers()
        check_resent_presigned_put()
        failures = [repr(check.exception()) for check in checks if check.exception() is not None]
    assert not failures, "\n".join(failures)
    for item in STORE.list_objects_v2(Bucket=BUCKET)["Contents"]:
        write_tile(item["Key"], None)
    STORE.delete_bucket(Bucket=BUCKET)


if __name__ == "__main__":
    main()
