"""Fixtures for local clusters. The variable STRIPESEAL names the binary."""

import json
import os
import random
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from stripeseal import Client


@dataclass
class Cluster:
    directory: Path

    def run_command(self, *arguments: str) -> str:
        command = [os.environ.get("STRIPESEAL", "stripeseal"), *arguments, "--dir", str(self.directory)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_node(self, index: int) -> dict[str, Any]:
        node: dict[str, Any] = json.loads((self.directory / "cluster.json").read_text())["nodes"][index]
        return node

    def connect(self, bucket: str, **options: Any) -> Client:
        return Client.from_cluster_directory(self.directory, bucket, **options)

    def create_bucket(self, **options: Any) -> Client:
        client = self.connect(f"test-{uuid.uuid4()}", **options)
        client.create_bucket()
        return client


@contextmanager
def run_cluster(directory: Path, *flags: str) -> Iterator[Cluster]:
    cluster = Cluster(directory)
    sizes = [
        "--nodes",
        "7",
        "--shards",
        "7",
        "--capacity-size",
        "2GiB",
        "--cache-size",
        "32MiB",
        "--chunk-size",
        "1MiB",
    ]
    try:
        cluster.run_command("cluster", "up", "--detach", *sizes, *flags)
        yield cluster
    finally:
        cluster.run_command("cluster", "down")


def generate_slide(name: str, tile_count: int, max_size: int = 12_000) -> dict[str, bytes]:
    """Return tiles in row-major order."""
    generator = random.Random(name)
    keys = (f"{name}_files/17/{index % 50}_{index // 50}.jpeg" for index in range(tile_count))
    return {key: generator.randbytes(generator.randrange(200, max_size)) for key in keys}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster with TLS, which no test may disturb."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--tls", "--reclaim-time", "5s") as running:
        yield running


@pytest.fixture
def disposable_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster without TLS, whose nodes the test may kill."""
    with run_cluster(tmp_path / "cluster") as running:
        yield running


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with cluster.create_bucket() as connected:
        yield connected


@pytest.fixture(scope="session")
def plain_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster without TLS, for tests with a proxy. No test may disturb its nodes."""
    with run_cluster(tmp_path_factory.mktemp("plain-cluster")) as running:
        yield running
