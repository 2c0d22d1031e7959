"""Measures the time from the call that completes a slide to its event at each waiting reader, and the readers' cost.

Usage: change_feed.py CLUSTER_DIRECTORY [READER_COUNT [SLIDES_PER_SECOND [SECONDS]]], on Linux.
"""

import json
import multiprocessing
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from stripeseal import Client

READERS_PER_PROCESS = 10
IDLE_SECONDS = 9
TILE_COUNT = 20


def read_cpu_seconds(directory: Path) -> list[float]:
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    statistics = (Path(f"/proc/{node['pid']}/task").glob("*/schedstat") for node in nodes)
    return [sum(int(path.read_text().split()[0]) for path in paths) / 1e9 for paths in statistics]


def print_cpu(directory: Path, phase: str, seconds: float) -> None:
    before, started_at = read_cpu_seconds(directory), time.monotonic()
    time.sleep(seconds)
    elapsed_seconds = time.monotonic() - started_at
    cores = [(end - start) / elapsed_seconds for start, end in zip(before, read_cpu_seconds(directory), strict=True)]
    print(f"{phase}: {sum(cores):.2f} cores, and {max(cores):.3f} on the busiest node", flush=True)


def receive_completions(client: Client, cursor: str, slide_count: int, _: int) -> dict[str, float]:
    arrivals: dict[str, float] = {}
    for change in client.follow_changes(cursor=cursor, idle_timeout=60):
        if change.event == "completed":
            arrivals.setdefault(change.slide, time.monotonic())
            if len(arrivals) == slide_count:
                return arrivals
    raise RuntimeError(f"a reader has got {len(arrivals)} of {slide_count} completions")


def run_readers(client: Client, cursor: str, slide_count: int, reader_count: int) -> list[dict[str, float]]:
    with ThreadPoolExecutor(reader_count) as threads:
        return list(threads.map(partial(receive_completions, client, cursor, slide_count), range(reader_count)))


def upload_slide(client: Client, slide: str, start_at: float) -> float:
    """Return the time at which the put of the marker has started."""
    time.sleep(max(start_at - time.monotonic(), 0))
    client.upload((f"{slide}0/{index}", bytes(6000)) for index in range(TILE_COUNT))
    completed_at = time.monotonic()
    client.complete_slide(slide)
    return completed_at


def main(directory: Path, reader_count: int = 100, rate: int = 5, seconds: int = 12) -> None:
    client = Client.from_cluster_directory(directory, f"feed-{uuid.uuid4()}")
    client.create_bucket()
    started_at = time.monotonic()
    cursor = client.follow_changes(cursor="now").cursor
    print(f"first cursor: {time.monotonic() - started_at:.2f} s")
    print_cpu(directory, "no reader", IDLE_SECONDS)
    slides = [f"{uuid.uuid4()}_files/" for _ in range(rate * seconds)]
    counts = [min(READERS_PER_PROCESS, reader_count - first) for first in range(0, reader_count, READERS_PER_PROCESS)]
    with multiprocessing.get_context("fork").Pool(len(counts)) as processes, ThreadPoolExecutor(len(slides)) as writers:
        readers = processes.map_async(partial(run_readers, client, cursor, len(slides)), counts, chunksize=1)
        time.sleep(3)
        print_cpu(directory, f"{reader_count} waiting readers", IDLE_SECONDS)
        start_times = [time.monotonic() + index / rate for index in range(len(slides))]
        uploads = writers.map(partial(upload_slide, client), slides, start_times)
        print_cpu(directory, f"and {rate} slides a second", seconds)
        completions = dict(zip(slides, uploads, strict=True))
        delays = sorted(
            each[slide] - completions[slide] for group in readers.get() for each in group for slide in slides
        )
    median, p99, longest = (round(1000 * delays[int(share * (len(delays) - 1))]) for share in (0.5, 0.99, 1))
    print(f"{len(delays)} events: median {median} ms, p99 {p99} ms, longest {longest} ms")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
