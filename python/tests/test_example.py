"""Runs examples/analyze_slides.py while `stripeseal upload` sends slides and a node dies."""

import hashlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import zarr
from conftest import Cluster, run_cluster

from stripeseal.zarr import StripesealStore

TIMEOUT = 180
EXAMPLE = Path(__file__).parents[1] / "examples" / "analyze_slides.py"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster with one shard, whose leader takes the uploads and serves the feed."""
    with run_cluster(tmp_path / "cluster", "--shards", "1") as running:
        yield running


def create_pyramid(directory: Path) -> str:
    """Return the digest that the example must print."""
    directory.mkdir()
    image = directory.with_suffix(".v")
    subprocess.run(["vips", "gaussnoise", image, "8000", "6000", "--sigma", "4", "--seed", "1"], check=True)
    subprocess.run(["vips", "dzsave", image, directory / "a"], check=True)
    image.unlink()
    paths = sorted((path for path in (directory / "a_files").rglob("*") if path.is_file()), key=str)
    return hashlib.sha256(b"".join(hashlib.sha256(path.read_bytes()).digest() for path in paths)).hexdigest()


def create_ome_zarr(directory: Path) -> str:
    """Write a plain image and one in the layout of bioformats2raw. Return the digest that the example must print."""
    pixels = np.random.default_rng(1).integers(1, 256, (3, 1536, 2048), dtype=np.uint8)
    axes = [{"name": "c", "type": "channel"}, {"name": "y", "type": "space"}, {"name": "x", "type": "space"}]
    zarr.create_group(directory / "a-without-image.zarr").create_array("table", data=np.ones(3))
    series = zarr.create_group(directory / "b.zarr", attributes={"ome": {"bioformats2raw.layout": 3}})
    for name_prefix, group in [("s", series.create_group("0")), ("", zarr.create_group(directory / "c.zarr"))]:
        datasets = []
        for level in range(3):
            name, step = f"{name_prefix}{level}", 2**level
            datasets.append({"path": name, "coordinateTransformations": [{"type": "scale", "scale": [1, step, step]}]})
            data = pixels[:, ::step, ::step]
            group.create_array(name, data=data, chunks=(1, 96, 96), dimension_names=["c", "y", "x"])
        image: Any = {"version": "0.5", "multiscales": [{"axes": axes, "datasets": datasets}]}
        group.attrs["ome"] = image
    return hashlib.sha256(pixels.data).hexdigest()


def wait_until(is_done: Callable[[], bool], job: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not is_done():
        assert job.poll() is None and time.monotonic() < deadline
        time.sleep(0.05)


def build_environment(cluster: Cluster, endpoints: str) -> dict[str, str]:
    keys = json.loads((cluster.directory / "cluster.json").read_text())
    return os.environ | {
        "AWS_ENDPOINT_URL": endpoints,
        "AWS_ACCESS_KEY_ID": keys["access_key"],
        "AWS_SECRET_ACCESS_KEY": keys["secret_key"],
        "STRIPESEAL_ACCESS_KEY": keys["access_key"],
        "STRIPESEAL_SECRET_KEY": keys["secret_key"],
    }


@pytest.mark.parametrize("slide", ["a.zarr", "outer.zarr/a.zarr"])
def test_job_reads_an_image_once_its_labels_are_complete(plain_cluster: Cluster, tmp_path: Path, slide: str) -> None:
    client, pixels = plain_cluster.create_bucket(), np.ones((2, 2), np.uint8)
    zarr.create_group(StripesealStore(client, "corrupt.zarr")).create_array("0", data=pixels)
    client.put("corrupt.zarr/0/c/0/0", b"no Zstandard frame")
    client.complete_slide("corrupt.zarr")
    image = zarr.create_group(StripesealStore(client, slide))
    image.create_array("0", data=pixels)
    client.complete_slide(slide)
    zarr.create_group(StripesealStore(client, f"{slide}/labels")).create_array("cells", data=pixels)
    command = [sys.executable, str(EXAMPLE), client.bucket, str(tmp_path / "cursor")]
    environment, output_file = build_environment(plain_cluster, client.endpoints[0]), tmp_path / "output"
    with (
        output_file.open("w") as output,
        subprocess.Popen(command, env=environment, stdout=output, stderr=output) as job,
    ):
        try:
            wait_until(lambda: "its next completion" in output_file.read_text(), job)
            client.complete_slide(f"{slide}/labels")
            wait_until(lambda: f"{slide}/ {hashlib.sha256(pixels.data).hexdigest()}" in output_file.read_text(), job)
            wait_until(lambda: "corrupt.zarr/ is no readable image" in output_file.read_text(), job)
        finally:
            job.kill()


def test_waiting_job_reads_each_slide_whole(cluster: Cluster, tmp_path: Path) -> None:
    digest = create_ome_zarr(tmp_path / "ome")
    expected = {
        f"site/a_files/ {create_pyramid(tmp_path / 'pyramid')}",
        f"site/b.zarr/ {digest}",
        f"site/c.zarr/ {digest}",
    }
    client = cluster.create_bucket()
    endpoints = ",".join(client.endpoints)
    environment = build_environment(cluster, endpoints)

    def start_upload(name: str) -> subprocess.Popen[bytes]:
        arguments = ["upload", "--endpoint", endpoints, str(tmp_path / name), f"{client.bucket}/site"]
        return subprocess.Popen([os.environ.get("STRIPESEAL", "stripeseal"), *arguments], env=environment)

    cursor_file, output_file = tmp_path / "cursor", tmp_path / "output"
    command = [sys.executable, str(EXAMPLE), client.bucket, str(cursor_file)]
    with output_file.open("w") as output, subprocess.Popen(command, env=environment, stdout=output) as job:
        try:
            wait_until(cursor_file.exists, job)
            nodes = json.loads(cluster.run_command("status", "--json"))["nodes"]
            leader_id = max(nodes, key=lambda node: node["leader_count"])["id"]
            feed = client.follow_changes(cursor="now", idle_timeout=TIMEOUT)
            with start_upload("pyramid") as first:
                next(feed)
                os.kill(cluster.get_node(leader_id - 1)["pid"], signal.SIGKILL)
                with start_upload("ome") as second:
                    assert first.wait(TIMEOUT) == second.wait(TIMEOUT) == 0
            wait_until(lambda: expected <= set(output_file.read_text().splitlines()), job)
        finally:
            job.kill()
    assert set(output_file.read_text().splitlines()) == expected
