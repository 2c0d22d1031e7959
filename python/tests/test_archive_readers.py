"""Standard readers must fail on an archive that ends early, also with HTTP/1.0 and behind nginx."""

import json
import os
import signal
import socket
import subprocess
import tarfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from io import BytesIO
from pathlib import Path

import pytest
from conftest import Cluster, generate_slide

NGINX_CONFIGURATION = """
user root; daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off; client_max_body_size 16m;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path cgi; uwsgi_temp_path cgi; scgi_temp_path cgi;
  server {{ listen unix:{socket_path}; location / {{ proxy_pass {endpoint}; proxy_http_version {version}; }} }}
}}
"""


@contextmanager
def run_nginx(directory: Path, endpoint: str, version: str) -> Iterator[list[str]]:
    """Yield the options that make curl use the proxy."""
    directory.mkdir()
    socket_path = str(directory / "s")
    configuration = NGINX_CONFIGURATION.format(socket_path=socket_path, endpoint=endpoint, version=version)
    (directory / "nginx.conf").write_text(configuration)
    with subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            with socket.socket(socket.AF_UNIX) as probe:
                while probe.connect_ex(socket_path) != 0:
                    assert process.poll() is None
                    time.sleep(0.02)
            yield ["--unix-socket", socket_path]
        finally:
            process.kill()


def list_members(body: bytes) -> list[str]:
    with tarfile.open(fileobj=BytesIO(body), mode="r|") as archive:
        return [member.name for member in archive]


def run_tar(body: bytes) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(["tar", "--extract", "--to-stdout"], input=body, capture_output=True, check=False)


def test_early_end_fails_every_reader(disposable_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> None:
    cluster, directory = disposable_cluster, tmp_path_factory.mktemp("n")
    client = cluster.create_bucket()
    tiles = generate_slide("slide", 600, 250_000)
    client.upload(tiles)
    *_, last_key = tiles
    (directory / "keys").write_text(json.dumps(list(tiles)))
    node = cluster.get_node(0)
    url = f"{node['s3_endpoint']}/{client.bucket}?archive=tar&{cluster.run_command('token', client.bucket, 'slide').strip()}"

    def start_download(options: list[str]) -> tuple[subprocess.Popen[bytes], bytes]:
        """Return curl once it has received the first bytes. The full pipe then stalls the stream."""
        command = ["curl", "--silent", "--fail", "--data-binary", f"@{directory / 'keys'}", *options, url]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0)
        assert process.stdout
        return process, process.stdout.read(1)

    with (
        run_nginx(directory / "0", node["s3_endpoint"], "1.0") as nginx_1_0,
        run_nginx(directory / "1", node["s3_endpoint"], "1.1") as nginx_1_1,
    ):
        framed_routes = [[], ["--http1.0"], nginx_1_0, nginx_1_1]
        for options in [*framed_routes, ["--http1.0", *nginx_1_0]]:
            client.put(last_key, tiles[last_key])
            process, body = start_download(options)
            body += process.communicate()[0]
            extraction = run_tar(body)
            assert (process.returncode, extraction.returncode, extraction.stderr) == (0, 0, b"")
            assert extraction.stdout == b"".join(tiles.values())
            assert list_members(body) == list(tiles)

            process, body = start_download(options)
            client.delete_batch([last_key])
            body += process.communicate()[0]
            # nginx cannot signal an error to an HTTP/1.0 client, so only the tar stream does.
            assert process.returncode != 0 or options not in framed_routes, options
            assert b"Unexpected EOF" in run_tar(body).stderr, options
            with pytest.raises(tarfile.ReadError):
                list_members(body)

        client.put(last_key, tiles[last_key])
        processes = [start_download(options)[0] for options in framed_routes]
        os.kill(node["pid"], signal.SIGKILL)
        for process in processes:
            process.communicate()
            assert process.returncode != 0, process.args
