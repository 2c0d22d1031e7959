#!/usr/bin/env python3
"""Times reads from Python on new local clusters, and prints Markdown tables in tiles a second.

`warm` and `cold` compare the stripeseal package with boto3 and tensorstore in one process. `shuffle` times the
PyTorch dataset, and shows how well it mixes. Every tile is verified. It needs tensorstore 0.1.82 or later.
STRIPESEAL names the binary. With
PEER_ENDPOINTS (URLs separated by commas), PEER_ACCESS_KEY and PEER_SECRET_KEY, `warm` also reads another S3 store.
SKIP_S3_CLIENTS leaves out boto3 and tensorstore.
"""

import argparse
import contextlib
import json
import os
import pathlib
import random
import re
import statistics
import subprocess
import tempfile
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import boto3
import botocore.config
import tensorstore

from stripeseal import Client, StorageIndex, Tile
from stripeseal.torch import ShuffledTiles, TileLoader

BUCKET = "tiles"
COLUMN_COUNT = 100
CONTENT = random.Random(0).randbytes(8 << 20)
# Each size has its mean bytes, and the tiles of a slide.
SIZES = {"6 KB": (6000, 20_000), "200 KB": (200_000, 600)}
# 12 nodes with 4 disks, each 8 ms a seek and 180 MB/s.
SEEK_LIMIT = 48 / (0.008 + 6000 / 180e6)
COLD_FLAGS = ["--throttle", "--cache-size", "16MiB"]

Reader = Callable[[list[str]], Iterable[tuple[str, bytes]]]
Position = tuple[int, int, int]


@dataclass
class Store:
    endpoints: list[str]
    access_key: str
    secret_key: str

    def connect(self) -> Client:
        return Client(BUCKET, self.endpoints, access_key=self.access_key, secret_key=self.secret_key)


def run_command(directory: str, *arguments: str) -> None:
    command = [os.environ.get("STRIPESEAL", "stripeseal"), *arguments, "--dir", directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def run_cluster(*flags: str) -> Iterator[tuple[str, Store]]:
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_command(directory, "cluster", "up", "--detach", *flags)
            cluster = json.loads(pathlib.Path(directory, "cluster.json").read_text())
            store = Store(
                [node["s3_endpoint"] for node in cluster["nodes"]], cluster["access_key"], cluster["secret_key"]
            )
            store.connect().create_bucket()
            yield directory, store
        finally:
            run_command(directory, "cluster", "down")


def clear_caches(directory: str) -> None:
    run_command(directory, "cluster", "down")
    run_command(directory, "cluster", "up", "--detach")


def list_slide(mean_size: int, slide_index: int, tile_count: int) -> list[str]:
    prefix = f"{mean_size}/slide-{slide_index}_files/17/"
    return [f"{prefix}{index % COLUMN_COUNT}_{index // COLUMN_COUNT}.jpeg" for index in range(tile_count)]


def get_content(key: str) -> bytes:
    mean_size, digest = int(key.partition("/")[0]), zlib.crc32(key.encode())
    offset = digest % (len(CONTENT) // 2)
    return CONTENT[offset : offset + mean_size * 3 // 4 + (digest >> 8) % (mean_size // 2)]


def upload_slide(store: Store, keys: list[str]) -> None:
    store.connect().upload((key, get_content(key)) for key in keys)


def upload_slides(store: Store, slides: list[list[str]]) -> None:
    with ProcessPoolExecutor(8) as executor:
        list(executor.map(partial(upload_slide, store), slides))


def create_boto3_reader(store: Store, thread_count: int) -> Reader:
    session = boto3.Session(store.access_key, store.secret_key, region_name="us-east-1")
    config = botocore.config.Config(max_pool_connections=thread_count)
    getters = [session.client("s3", endpoint_url=url, config=config).get_object for url in store.endpoints]

    def read_tiles(keys: list[str]) -> Iterator[tuple[str, bytes]]:
        with ThreadPoolExecutor(thread_count) as executor:
            yield from executor.map(
                lambda key: (key, random.choice(getters)(Bucket=BUCKET, Key=key)["Body"].read()), keys
            )

    return read_tiles


def open_tensorstores(store: Store, concurrency: int) -> list[tensorstore.KvStore]:
    os.environ.update(AWS_ACCESS_KEY_ID=store.access_key, AWS_SECRET_ACCESS_KEY=store.secret_key)
    context = tensorstore.Context(
        {"s3_request_concurrency": {"limit": concurrency}, "aws_credentials": {"type": "environment"}}
    )
    specification = {"driver": "s3", "bucket": BUCKET, "aws_region": "us-east-1"}
    handles = [
        tensorstore.KvStore.open({**specification, "endpoint": url}, context=context).result()
        for url in store.endpoints
    ]
    # The first request takes the credentials from the environment.
    for handle in handles:
        handle.read("absent").result()
    return handles


def create_tensorstore_reader(store: Store, concurrency: int) -> Reader:
    handles = open_tensorstores(store, concurrency)

    def read_tiles(keys: list[str]) -> Iterator[tuple[str, bytes]]:
        futures = [handles[index % len(handles)].read(key) for index, key in enumerate(keys)]
        return ((key, future.result().value) for key, future in zip(keys, futures, strict=True))

    return read_tiles


def create_s3_readers(store: Store, suffix: str = "") -> dict[str, Reader]:
    readers = {f"boto3, {count} threads{suffix}": create_boto3_reader(store, count) for count in (1, 4, 16)}
    return readers | {
        f"tensorstore, {count} requests{suffix}": create_tensorstore_reader(store, count) for count in (32, 128)
    }


def create_readers(store: Store) -> dict[str, Reader]:
    client = store.connect()
    readers: dict[str, Reader] = {
        "stripeseal, key list": lambda keys: ((tile.key, tile.data) for tile in client.iterate_batch(keys)),
        "stripeseal, scan": lambda keys: ((tile.key, tile.data) for tile in client.scan(keys[0].partition("17/0_")[0])),
    }
    return readers if "SKIP_S3_CLIENTS" in os.environ else readers | create_s3_readers(store)


def time_reader(name: str, reader: Reader, keys: list[str]) -> float:
    """The time includes a comparison of each tile with its expected content."""
    expected = {key: get_content(key) for key in (keys[:400] if name.startswith("boto3") else keys)}
    requested = list(expected)
    start = time.perf_counter()
    for key, data in reader(requested):
        if expected.pop(key) != data:
            raise AssertionError(f"{name} returned wrong content for {key}")
    if expected:
        raise AssertionError(f"{name} left out {len(expected)} tiles")
    return len(requested) / (time.perf_counter() - start)


def format_rates(rates: list[float]) -> str:
    return f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})"


def print_rates(title: str, rates: dict[str, dict[str, list[float]]]) -> None:
    print(f"| {title} | {' | '.join(SIZES)} |\n|---|---|---|")
    for name, by_size in rates.items():
        print(f"| {name} | {' | '.join(format_rates(each) for each in by_size.values())} |", flush=True)


def measure_warm(run_count: int) -> None:
    slides = {label: list_slide(mean_size, 0, tile_count) for label, (mean_size, tile_count) in SIZES.items()}
    with run_cluster("--cache-size", "512MiB") as (_, store):
        upload_slides(store, list(slides.values()))
        readers = create_readers(store)
        if "PEER_ENDPOINTS" in os.environ:
            peer = Store(
                os.environ["PEER_ENDPOINTS"].split(","), os.environ["PEER_ACCESS_KEY"], os.environ["PEER_SECRET_KEY"]
            )
            peer.connect().create_bucket()
            handle = open_tensorstores(peer, 32)[0]
            for write in [handle.write(key, get_content(key)) for keys in slides.values() for key in keys]:
                write.result()
            readers |= create_s3_readers(peer, ", peer")
        rates: dict[str, dict[str, list[float]]] = {name: {label: [] for label in SIZES} for name in readers}
        for label, keys in slides.items():
            for name, reader in readers.items():
                time_reader(name, reader, keys if name.startswith("stripeseal") else keys[:200])
            for _ in range(run_count):
                for name, reader in readers.items():
                    rates[name][label].append(time_reader(name, reader, keys))
        print_rates("Warm", rates)


def measure_cold(run_count: int) -> None:
    """Each reader has a slide of its own, and a restart precedes each round."""
    with run_cluster(*COLD_FLAGS) as (directory, store):
        slides = {
            label: [list_slide(size, index, count) for index in range(7)] for label, (size, count) in SIZES.items()
        }
        upload_slides(store, [keys for each in slides.values() for keys in each])
        readers = create_readers(store)
        rates: dict[str, dict[str, list[float]]] = {name: {label: [] for label in SIZES} for name in readers}
        for _ in range(run_count):
            clear_caches(directory)
            for label in SIZES:
                for (name, reader), keys in zip(readers.items(), slides[label], strict=False):
                    rates[name][label].append(time_reader(name, reader, keys))
        print_rates("Cold", rates)


def parse_position(key: str) -> Position:
    slide_index, _, column, row = map(int, re.findall(r"\d+", key)[1:])
    return slide_index, column, row


def verify_batch(tiles: list[Tile]) -> list[str]:
    if any(tile.data != get_content(tile.key) for tile in tiles):
        raise AssertionError("a tile has wrong content")
    return [tile.key for tile in tiles]


def describe_mixing(batches: list[list[str]]) -> str:
    """Return the slides of a batch, the tiles that touch another of their batch, and the correlation of row and time."""
    sample = [set(map(parse_position, batch)) for batch in batches[::5]]
    slide_count = statistics.mean(len({slide for slide, _, _ in batch}) for batch in sample)
    offsets = [(x, y) for x in (-1, 0, 1) for y in (-1, 0, 1) if x or y]
    touching = [
        any((slide, column + x, row + y) in batch for x, y in offsets)
        for batch in sample
        for slide, column, row in batch
    ]
    times, rows = zip(*((index, row) for index, batch in enumerate(sample) for _, _, row in batch), strict=True)
    return f"{slide_count:.1f} | {statistics.mean(touching):.1%} | {statistics.correlation(times, rows):.3f}"


def measure_shuffle(run_count: int) -> None:
    slides = [list_slide(6000, index, 10_000) for index in range(100)]
    all_keys = sorted(key for keys in slides for key in keys)
    with run_cluster(*COLD_FLAGS) as (directory, store):
        upload_slides(store, slides)
        client, index_path = store.connect(), pathlib.Path(directory, "index")
        start = time.perf_counter()
        index = StorageIndex.build(client, "", index_path)
        print(
            f"Index of {len(all_keys):,} tiles: {time.perf_counter() - start:.1f} s, {index_path.stat().st_size:,} bytes"
        )

        def read_epoch(worker_count: int, seed: int) -> tuple[float, list[list[str]]]:
            loader = TileLoader(
                ShuffledTiles(client, index, batch_size=256, collate=verify_batch, seed=seed), num_workers=worker_count
            )
            start = time.perf_counter()
            batches = list(loader)
            elapsed = time.perf_counter() - start
            if sorted(key for batch in batches for key in batch) != all_keys:
                raise AssertionError("the epoch does not have each tile once")
            return elapsed, batches

        def read_uniformly(seed: int) -> tuple[float, list[list[str]]]:
            keys = random.Random(seed).sample(all_keys, 80 * 256)
            start = time.perf_counter()
            verify_batch(client.get_batch(keys))
            return time.perf_counter() - start, [keys[index : index + 256] for index in range(0, len(keys), 256)]

        variants: dict[str, Callable[[int], tuple[float, list[list[str]]]]] = {
            "Uniform sample": read_uniformly,
            "8 workers": partial(read_epoch, 8),
            "16 workers": partial(read_epoch, 16),
        }
        rates: dict[str, list[float]] = {name: [] for name in variants}
        mixing: dict[str, str] = {}
        for seed in range(run_count):
            clear_caches(directory)
            for name, read in variants.items():
                elapsed, batches = read(seed)
                rates[name].append(sum(map(len, batches)) / elapsed)
                mixing[name] = describe_mixing(batches)
        print(
            "| Order | Tiles a second | Of the seek limit | Slides in a batch | Touching | Correlation |\n|---|---|---|---|---|---|"
        )
        for name, each in rates.items():
            print(f"| {name} | {format_rates(each)} | {statistics.median(each) / SEEK_LIMIT:.1f}x | {mixing[name]} |")


if __name__ == "__main__":
    measurements = {"warm": measure_warm, "cold": measure_cold, "shuffle": measure_shuffle}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    measurements[arguments.measurement](arguments.runs)
