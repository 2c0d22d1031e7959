"""Uploads what libvips and zarr-python write, whole and as interrupted copies."""

import json
import os
import random
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import zarr
from conftest import Cluster

from stripeseal import Client

COPY_COUNT = 12
XML = "<OME><Image/></OME>"


def write_pyramid(flags: str, directory: Path) -> None:
    image = directory.with_suffix(".v")
    subprocess.run(["vips", "gaussnoise", image, "777", "601", "--seed", "1"], check=True)
    subprocess.run(["vips", "dzsave", image, directory / "S", *flags.split()], check=True)
    for path in directory.rglob("vips-properties.xml"):  # No descriptor implies it.
        path.unlink()


def write_image(group: zarr.Group, names: tuple[str, ...] = ("s0", "s1"), **options: Any) -> None:
    image: Any = {"multiscales": [{"datasets": [{"path": name} for name in names]}], "offset": float("nan")}
    group.attrs.update({"ome": image} if group.metadata.zarr_format == 3 else image)
    pixels = np.random.default_rng(1).integers(1, 256, (48, 40), dtype=np.uint16)
    for level, name in enumerate(names):
        group.create_array(name, data=pixels[:: 2**level, :: 2**level], chunks=(16, 16), **options)


def write_ome_zarr(directory: Path, **options: Any) -> None:
    write_image(zarr.create_group(directory / "S.zarr"), **options)


def write_version_2(directory: Path) -> None:
    write_image(zarr.create_group(directory / "S.zarr", zarr_format=2))


def write_nested_version_2(directory: Path) -> None:
    """Write the layout that ome-zarr-py has for OME-Zarr 0.4."""
    group = zarr.create_group(directory / "S.zarr", zarr_format=2)
    write_image(group, ("0", "1"), chunk_key_encoding={"name": "v2", "separator": "/"})


def write_series(names: tuple[str, ...], directory: Path) -> None:
    root = zarr.create_group(directory / "S.zarr", attributes={"ome": {"bioformats2raw.layout": 3}})
    write_image(root.create_group("0"), names)
    root.create_group("OME", attributes={"ome": {"series": ["0"]}})
    (directory / "S.zarr/OME/METADATA.ome.xml").write_text(XML)


WRITERS: dict[str, Callable[[Path], None]] = {
    **{layout: partial(write_pyramid, f"--layout {layout}") for layout in ["dz", "zoomify", "iiif", "iiif3"]},
    **{suffix: partial(write_pyramid, f"--suffix .{suffix}") for suffix in ["png", "webp", "tif"]},
    **{depth: partial(write_pyramid, f"--depth {depth}") for depth in ["one", "onetile"]},
    "zstd": write_ome_zarr,
    "raw": partial(write_ome_zarr, compressors=None),
    "shards": partial(write_ome_zarr, shards=(32, 32)),
    "shards-with-leading-index": partial(write_ome_zarr, shards={"shape": (32, 32), "index_location": "start"}),
    "version-2": write_version_2,
    "ome-zarr-py": write_nested_version_2,
    "bioformats2raw": partial(write_series, ("0", "1")),
    "series-with-named-levels": partial(write_series, ("s0", "s1")),
}


def copy_partly(source: Path, destination: Path, seed: int) -> None:
    """Stop inside a random file. An even seed copies in the order of the names."""
    generator = random.Random(seed)
    names = sorted(path.relative_to(source) for path in source.rglob("*") if path.is_file())
    if seed % 2:
        generator.shuffle(names)
    last_index = generator.randrange(len(names))
    for index, name in enumerate(names[: last_index + 1]):
        content = (source / name).read_bytes()
        (destination / name).parent.mkdir(parents=True, exist_ok=True)
        size = generator.randrange(len(content.rstrip())) if index == last_index else len(content)
        (destination / name).write_bytes(content[:size])


def run_upload(cluster: Cluster, client: Client, directory: Path) -> int:
    keys = json.loads((cluster.directory / "cluster.json").read_text())
    variables = {f"STRIPESEAL_{name.upper()}": keys[name] for name in ["access_key", "secret_key", "ca_file"]}
    arguments = ["upload", "--endpoint", client.endpoints[0], str(directory), f"{client.bucket}/{directory.name}"]
    command = [os.environ.get("STRIPESEAL", "stripeseal"), *arguments]
    return subprocess.run(command, env=os.environ | variables, check=False).returncode


@pytest.mark.parametrize("writer", WRITERS)
def test_only_a_whole_copy_is_completed(cluster: Cluster, client: Client, tmp_path: Path, writer: str) -> None:
    whole = tmp_path / "whole"
    whole.mkdir()
    WRITERS[writer](whole)
    assert run_upload(cluster, client, whole) == 0
    slide = next(f"whole/{path.name}/" for path in whole.iterdir() if path.is_dir())
    stored = {tile.key: tile.data for tile in client.scan(slide, require_complete=True)}
    expected = {path.relative_to(tmp_path).as_posix(): path for path in (tmp_path / slide).rglob("*") if path.is_file()}
    assert all(stored[key] == path.read_bytes() for key, path in expected.items())

    for seed in range(COPY_COUNT):
        copy_partly(whole, tmp_path / f"partial/copy-{seed}", seed)
    assert run_upload(cluster, client, tmp_path / "partial") == 1
    assert [change.slide for change in client.list_slides("partial/") if change.event == "completed"] == []
