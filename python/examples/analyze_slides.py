"""An analysis job that waits for complete Deep Zoom and OME-Zarr slides, and prints a digest of each.

Usage: analyze_slides.py BUCKET CURSOR_FILE, with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
A restarted job continues where it has stopped. It may analyze a slide twice.
"""

import hashlib
import sys

import numpy as np
import zarr

from stripeseal import Client, IncompleteSlideError
from stripeseal.zarr import StripesealStore


def analyze_deep_zoom(client: Client, slide: str) -> str:
    digests = {tile.key: hashlib.sha256(tile.data).digest() for tile in client.scan(slide, require_complete=True)}
    return hashlib.sha256(b"".join(digests[key] for key in sorted(digests))).hexdigest()


def analyze_zarr(client: Client, slide: str) -> str:
    with client.require_complete(slide):
        pixels = zarr.open_array(StripesealStore(client, slide, read_only=True), path="0", mode="r")[...]
    return hashlib.sha256(np.ascontiguousarray(pixels).data).hexdigest()


def main(bucket: str, cursor_file: str) -> None:
    client = Client(bucket)
    zarr.config.set({"async.concurrency": 256})
    for change in client.follow_changes(cursor_file=cursor_file):
        if change.event == "completed" and change.slide.endswith(("_files/", ".zarr/")):
            analyze = analyze_zarr if change.slide.endswith(".zarr/") else analyze_deep_zoom
            try:
                print(change.slide, analyze(client, change.slide), flush=True)
            except IncompleteSlideError as error:
                print(f"{error}; its next completion is a new event", file=sys.stderr)


if __name__ == "__main__":
    main(*sys.argv[1:])
