"""An analysis job that waits for complete Deep Zoom and OME-Zarr slides, and prints a digest of each.

Usage: analyze_slides.py BUCKET CURSOR_FILE, with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
A restarted job continues where it has stopped. It may analyze a slide twice.
"""

import hashlib
import re
import sys
from typing import Any

import numpy as np
import zarr

from stripeseal import Client, IncompleteSlideError
from stripeseal.zarr import StripesealStore


def analyze_deep_zoom(client: Client, slide: str) -> str:
    digests = {tile.key: hashlib.sha256(tile.data).digest() for tile in client.scan(slide, require_complete=True)}
    return hashlib.sha256(b"".join(digests[key] for key in sorted(digests))).hexdigest()


def open_first_level(node: zarr.Group | zarr.Array[Any]) -> zarr.Array[Any]:
    """Return the full resolution of the first image, also in a plate or in the layout of bioformats2raw."""
    while isinstance(node, zarr.Group):
        attributes: Any = node.attrs.get("ome", node.attrs)
        if "multiscales" in attributes:
            children = attributes["multiscales"][0]["datasets"]
        else:
            children = attributes.get("plate", {}).get("wells") or attributes.get("well", {}).get("images")
        node = node[children[0]["path"] if children else "0"]
    return node


def analyze_zarr(client: Client, slide: str) -> str:
    with client.require_complete(slide):
        pixels = open_first_level(zarr.open(StripesealStore(client, slide, read_only=True), mode="r"))[...]
    return hashlib.sha256(np.ascontiguousarray(pixels).data).hexdigest()


def main(bucket: str, cursor_file: str) -> None:
    client = Client(bucket)
    zarr.config.set({"async.concurrency": 256})
    last_analyzed_slide = None
    for change in client.follow_changes(cursor_file=cursor_file):
        # An image is not read while its labels are incomplete, and their completion is no event of the image.
        labels = re.match(r"(.*\.zarr/)(.*/)?labels/", change.slide)
        if labels and change.event != "changed" and labels[1] != last_analyzed_slide:
            slide = labels[1]
        elif change.event == "completed" and change.slide.endswith(("_files/", ".zarr/")):
            slide = change.slide
        else:
            continue
        analyze, last_analyzed_slide = analyze_zarr if slide.endswith(".zarr/") else analyze_deep_zoom, None
        try:
            print(slide, analyze(client, slide), flush=True)
            last_analyzed_slide = slide
        except IncompleteSlideError as error:
            print(f"{error}; its next completion is a new event", file=sys.stderr)
        except (LookupError, RuntimeError, TypeError, ValueError) as error:  # A restart would fail at the same slide.
            print(f"{slide} is no readable image: {error!r}", file=sys.stderr)


if __name__ == "__main__":
    main(*sys.argv[1:])
