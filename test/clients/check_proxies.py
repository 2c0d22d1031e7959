"""Checks aiobotocore and Node's fetch, directly and behind nginx and HAProxy.

The arguments are the endpoint and the process ID of a gateway that the check may pause, and a directory for the
proxies' files. AWS_ENDPOINT_URL is another gateway of the same cluster.
"""

import asyncio
import base64
import contextlib
import hashlib
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

from aiobotocore.config import AioConfig  # type: ignore[import-not-found, import-untyped, unused-ignore]
from aiobotocore.session import get_session  # type: ignore[import-not-found, import-untyped, unused-ignore]
from botocore import (  # type: ignore[import-not-found, import-untyped, unused-ignore]
    auth,
    awsrequest,
    credentials,
    exceptions,
)

BUCKET = "proxies"
SLIDE_COUNT = 30
# fetch fails on an interim response that it has not requested.
FETCH_SCRIPT = """
console.log(await (await fetch("data:,ready")).text());
const [url, options] = await (await import("node:stream/consumers")).json(process.stdin);
console.log(await (await fetch(url, options)).text());
"""

Write = Callable[[Any, str], Awaitable[object]]
WRITES: dict[str, Write] = {
    "put": lambda client, key: client.put_object(Bucket=BUCKET, Key=key, Body=b"abandoned"),
    "large-put": lambda client, key: client.put_object(Bucket=BUCKET, Key=key, Body=bytes(1 << 20)),
    "copy": lambda client, key: client.copy_object(Bucket=BUCKET, Key=key, CopySource=f"{BUCKET}/source"),
    "delete": lambda client, key: client.delete_object(Bucket=BUCKET, Key=key),
    "delete-batch": lambda client, key: client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key}]}),
}


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def wait_for_listener(port: int) -> None:
    for _ in range(200):
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.05)
    raise TimeoutError(f"no proxy listens on port {port}")


def format_nginx_config(port: int, endpoint: str) -> str:
    """With proxy_ignore_client_abort, nginx behaves as if the caller's FIN were lost."""
    paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    return f"""user root; daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log off; {paths} client_max_body_size 0; server {{ listen 127.0.0.1:{port}; location / {{
            proxy_pass {endpoint}; proxy_set_header Host $http_host; proxy_http_version 1.0;
            proxy_ignore_client_abort on;
        }} }} }}"""


def format_haproxy_config(tcp_port: int, http_port: int, endpoint: str) -> str:
    """The TCP listener has the defaults of the deployed configuration, and the HTTP listener hides a close."""
    gateway = urllib.parse.urlsplit(endpoint)
    defaults = Path("deploy/haproxy.cfg").read_text().partition("\nlisten ")[0]
    tls_options = f"ssl ca-file {os.environ['AWS_CA_BUNDLE']}" if gateway.scheme == "https" else ""
    return f"""{defaults}
        listen tcp
          bind 127.0.0.1:{tcp_port}
          server gateway {gateway.netloc}
        listen http
          mode http
          no option abortonclose
          bind 127.0.0.1:{http_port}
          server gateway {gateway.netloc} {tls_options}\n"""


@contextlib.contextmanager
def start_proxies(endpoint: str, directory: Path) -> Iterator[dict[str, str]]:
    """Yields the endpoint of each route to the gateway."""
    nginx_port, tcp_port, http_port = (find_free_port() for _ in range(3))
    (directory / "nginx.conf").write_text(format_nginx_config(nginx_port, endpoint))
    (directory / "haproxy.cfg").write_text(format_haproxy_config(tcp_port, http_port, endpoint))
    commands = [["nginx", "-e", "stderr", "-p", str(directory), "-c", "nginx.conf"], ["haproxy", "-f", "haproxy.cfg"]]
    with contextlib.ExitStack() as processes:
        for command in commands:
            processes.callback(processes.enter_context(subprocess.Popen(command, cwd=directory)).kill)
        for port in (nginx_port, tcp_port, http_port):
            wait_for_listener(port)
        yield {
            "direct": endpoint,
            "nginx": f"http://127.0.0.1:{nginx_port}",
            "haproxy-tcp": f"{urllib.parse.urlsplit(endpoint).scheme}://127.0.0.1:{tcp_port}",
            "haproxy-http": f"http://127.0.0.1:{http_port}",
        }


def create_client(endpoint: str, timeout: float = 30, attempt_count: int = 1) -> Any:
    config = AioConfig(read_timeout=timeout, retries={"total_max_attempts": attempt_count}, max_pool_connections=64)
    return get_session().create_client("s3", endpoint_url=endpoint, config=config)


def sign_request(request: Any) -> None:
    secret = credentials.Credentials(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
    auth.S3SigV4Auth(secret, "s3", "us-east-1").add_auth(request)


async def read_tile(client: Any, key: str) -> bytes | None:
    try:
        return bytes(await (await client.get_object(Bucket=BUCKET, Key=key))["Body"].read())
    except client.exceptions.NoSuchKey:
        return None


async def check_abandoned_writes(other: Any, routes: dict[str, str], process_id: int, timeout: float) -> None:
    """Each write times out at the paused gateway, and must not undo the next write of its key."""

    async def abandon_write(client: Any, write: Write, key: str, later_content: bytes | None) -> None:
        with contextlib.suppress(TimeoutError, exceptions.ConnectionError):
            await asyncio.wait_for(write(client, key), timeout)
            raise AssertionError(f"the paused gateway has answered the write of {key}")
        if later_content is None:
            await other.delete_object(Bucket=BUCKET, Key=key)
        else:
            await other.put_object(Bucket=BUCKET, Key=key, Body=later_content)

    async with contextlib.AsyncExitStack() as stack:
        clients = {route: await stack.enter_async_context(create_client(routes[route])) for route in routes}
        cases = [
            (clients[route], write, f"{route}-{name}-{timeout}-{content is None}/tile", content)
            for route in routes
            for name, write in WRITES.items()
            for content in (b"later", None)
        ]
        # This also opens a connection for each case.
        await asyncio.gather(*(client.put_object(Bucket=BUCKET, Key=key, Body=b"first") for client, _, key, _ in cases))
        os.kill(process_id, signal.SIGSTOP)
        try:
            await asyncio.gather(*(abandon_write(*case) for case in cases))
        finally:
            os.kill(process_id, signal.SIGCONT)
        await asyncio.sleep(2)
        undone_keys = [key for _, _, key, content in cases if await read_tile(other, key) != content]
        assert not undone_keys, f"abandoned writes have undone the later writes of {undone_keys}"


async def check_rapid_overwrites(endpoint: str) -> None:
    async with create_client(endpoint) as client:
        for number in range(30):
            await client.put_object(Bucket=BUCKET, Key="rapid", Body=b"first")
            await client.put_object(Bucket=BUCKET, Key="rapid", Body=b"%d" % number)
            assert await read_tile(client, "rapid") == b"%d" % number
            await client.delete_object(Bucket=BUCKET, Key="rapid")


async def check_batch_delete_by_fetch(other: Any, route: str, endpoint: str) -> None:
    keys = [f"{route}-slide-{number}/tile" for number in range(SLIDE_COUNT)]
    body = "<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>"
    headers = {"Content-MD5": base64.b64encode(hashlib.md5(body.encode()).digest()).decode()}
    request = awsrequest.AWSRequest("POST", f"{endpoint}/{BUCKET}?delete", headers, body.encode())
    environment = {**os.environ, "NODE_EXTRA_CA_CERTS": os.environ.get("AWS_CA_BUNDLE", "")}
    command = ["node", "--input-type=module", "--eval", FETCH_SCRIPT]
    node = await asyncio.create_subprocess_exec(
        *command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert node.stdout is not None
    # A request that is signed before Node.js has started would be a late write.
    assert await asyncio.wait_for(node.stdout.readline(), 30) == b"ready\n"
    await asyncio.gather(*(other.put_object(Bucket=BUCKET, Key=key, Body=b"tile") for key in keys))
    sign_request(request)
    arguments = json.dumps([request.url, {"method": "POST", "headers": dict(request.headers), "body": body}])
    output, _ = await asyncio.wait_for(node.communicate(arguments.encode()), 30)
    assert node.returncode == 0, (route, output)
    assert output.count(b"<Deleted>") == SLIDE_COUNT, (route, output)


def read_changes(endpoint: str, **parameters: str) -> Any:
    query = urllib.parse.urlencode({"changes": "", **parameters})
    request = awsrequest.AWSRequest("GET", f"{endpoint}/{BUCKET}?{query}")
    sign_request(request)
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(urllib.request.Request(request.url, headers=dict(request.headers)), timeout=90) as response:
        assert response.headers["Cache-Control"] == "no-store", (endpoint, response.headers)
        return json.load(response)


async def check_change_feed(other: Any, route: str, endpoint: str) -> None:
    """An idle wait ends with an empty page, and a waiting reader gets the completion of a slide."""
    slide = f"{route}-feed_files/"
    cursor = read_changes(endpoint, prefix=slide, cursor="now")["cursor"]
    idle_page = read_changes(endpoint, prefix=slide, cursor=cursor, wait="0.5")
    assert not idle_page["changes"], (route, idle_page)
    next_page = asyncio.create_task(
        asyncio.to_thread(read_changes, endpoint, prefix=slide, cursor=idle_page["cursor"], wait="50")
    )
    await other.put_object(Bucket=BUCKET, Key=f"{slide}_SUCCESS", Body=b"")
    page = await next_page
    assert {(change["slide"], change["event"]) for change in page["changes"]} == {(slide, "completed")}, (route, page)


async def run_checks(routes: dict[str, str], process_id: int) -> None:
    async with create_client(os.environ["AWS_ENDPOINT_URL"], attempt_count=3) as other:
        await other.create_bucket(Bucket=BUCKET)
        await other.put_object(Bucket=BUCKET, Key="source", Body=b"copied")
        for route, endpoint in routes.items():
            await check_rapid_overwrites(endpoint)
            await check_batch_delete_by_fetch(other, route, endpoint)
            await check_change_feed(other, route, endpoint)
        for timeout in (0.5, 2.0):
            await check_abandoned_writes(other, routes, process_id, timeout)
        for entry in (await other.list_objects_v2(Bucket=BUCKET))["Contents"]:
            await other.delete_object(Bucket=BUCKET, Key=entry["Key"])
        await other.delete_bucket(Bucket=BUCKET)


def main() -> None:
    endpoint, process_id, directory = sys.argv[1:]
    with start_proxies(endpoint, Path(directory)) as routes:
        asyncio.run(run_checks(routes, int(process_id)))


if __name__ == "__main__":
    main()
