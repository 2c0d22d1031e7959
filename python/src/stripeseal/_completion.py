"""Checks that the slides of a read are complete."""

import json
import posixpath
from bisect import bisect_left
from collections.abc import Iterable
from datetime import datetime, timedelta
from typing import Any
from urllib.parse import unquote

from stripeseal._archive import Tile
from stripeseal._changes import Change, list_slides
from stripeseal._errors import IncompleteSlideError, RequestError
from stripeseal._listing import list_pages
from stripeseal._read import read_tiles
from stripeseal._slides import DEEP_ZOOM_EXTENSION, DEEP_ZOOM_SUFFIX, MARKER, get_slide, is_zarr, iterate_directories
from stripeseal._transport import Transport

# A descriptor and its marker are dated by different nodes, whose cluster times differ by less than this.
_CLOCK_TOLERANCE = timedelta(milliseconds=250)
# The number of slides whose Zarr metadata one request looks for.
_METADATA_BATCH_SIZE = 256
_MAX_KEY_SIZE = 1024


def is_denied(error: RequestError) -> bool:
    return str(error).startswith("403 AccessDenied")


def _get_descriptor_key(slide: str) -> str:
    return slide.removesuffix(DEEP_ZOOM_SUFFIX) + DEEP_ZOOM_EXTENSION


def _list_children(content: bytes) -> tuple[list[str], list[str]]:
    """Return the paths of the levels, and of the groups, that the zarr.json or the .zattrs of a group names."""
    try:
        document: Any = json.loads(content)
        attributes = document.get("attributes", document)
        attributes = attributes.get("ome", attributes)
        levels = [dataset["path"] for image in attributes.get("multiscales", []) for dataset in image["datasets"]]
        members = attributes.get("plate", {}).get("wells", []) + attributes.get("well", {}).get("images", [])
        groups = [member["path"] for member in members]
        if isinstance(attributes.get("labels"), list):
            groups += attributes["labels"]
        if "bioformats2raw.layout" in attributes and not groups:
            groups.append("0")
        return [posixpath.normpath(path.strip("/")) for path in levels], [path.strip("/") for path in groups]
    except (ValueError, KeyError, TypeError, AttributeError):
        return [], []


class CompletionCheck:
    """The states of the slides under a prefix at the start of a read.

    The cluster counts S.dzi in its own directory, and each named level of a Zarr image as a slide of its own.
    Their changes end the completion of S_files/ or S.zarr/ only a moment later, and only from feature level 4.
    """

    def __init__(self, transport: Transport, bucket: str, prefix: str) -> None:
        self._transport, self._bucket, self._prefix = transport, bucket, prefix
        self._slides = self._read_states()
        self._descriptors = self._read_descriptors(self._slides)
        self._required_slides: set[str] = set()
        # Only its metadata tells a Zarr store, whose name need not end in .zarr.
        self._possible_stores = sorted(filter(self._is_possible_store, self._slides))
        self._stores_by_batch: dict[int, set[str]] = {}

    def require_key(self, key: str) -> None:
        """Raise unless the slide of key was complete. A Deep Zoom descriptor counts as a part of its slide."""
        is_described = key.endswith(DEEP_ZOOM_EXTENSION) and get_slide(key) in self._slides
        slide = get_slide(key) if is_described else self._find_slide(key)
        if slide is None:
            raise IncompleteSlideError(f"no complete slide has {key!r}")
        if slide in self._required_slides:
            return
        if self._slides[slide].event != "completed":
            raise IncompleteSlideError(
                f"slide {slide!r} of {key!r} is not complete: its last change is not a put of {slide + MARKER!r}"
            )
        if slide in self._descriptors and self._descriptors[slide][1] > self._slides[slide].time + _CLOCK_TOLERANCE:
            raise IncompleteSlideError(
                f"slide {slide!r} is not complete: {_get_descriptor_key(slide)!r} was put after {slide + MARKER!r}"
            )
        if (is_zarr(slide) and slide.startswith(self._prefix)) or self._has_zarr_children(slide):
            self._require_levels(slide)
        self._required_slides.add(slide)

    def require_directory(self, directory: str) -> None:
        """Raise unless the slide of directory, and each slide inside it, was complete."""
        for name in [directory, *(slide for slide in self._slides if slide.startswith(directory))]:
            self.require_key(name)

    def require_no_change(self) -> None:
        """Raise if a required slide has changed since the start, or has got another slide inside it."""
        current, descriptors = self._read_states(), self._read_descriptors(self._required_slides)
        for name in sorted(current.keys() | self._slides.keys()):
            is_changed = current.get(name) != self._slides.get(name)
            if (is_changed and self._find_slide(name) in self._required_slides) or (
                name in self._required_slides and descriptors.get(name) != self._descriptors.get(name)
            ):
                raise IncompleteSlideError(f"slide {name!r} has changed during the read")

    def _is_possible_store(self, slide: str) -> bool:
        return slide.startswith(self._prefix) and not slide.endswith(DEEP_ZOOM_SUFFIX) and not is_zarr(slide)

    def _has_zarr_children(self, slide: str) -> bool:
        """Return whether slide is a possible store whose metadata names a level or a group."""
        if not self._is_possible_store(slide):
            return False
        batch_index = bisect_left(self._possible_stores, slide) // _METADATA_BATCH_SIZE
        if batch_index not in self._stores_by_batch:
            start = batch_index * _METADATA_BATCH_SIZE
            documents = self._read_metadata(self._possible_stores[start : start + _METADATA_BATCH_SIZE])
            self._stores_by_batch[batch_index] = {
                next(iterate_directories(document.key)) for document in documents if any(_list_children(document.data))
            }
        return slide in self._stores_by_batch[batch_index]

    def _read_metadata(self, directories: list[str]) -> list[Tile]:
        keys = [directory + name for directory in directories for name in ("zarr.json", ".zattrs")]
        keys = [key for key in keys if len(key.encode()) <= _MAX_KEY_SIZE]
        try:
            return read_tiles(self._transport, self._bucket, keys, True)
        except RequestError as error:
            if is_denied(error):
                return []
            raise

    def _require_levels(self, slide: str) -> None:
        directories = [slide]
        while directories:
            documents, directories = self._read_metadata(directories), []
            for document in documents:
                directory, (levels, groups) = next(iterate_directories(document.key)), _list_children(document.data)
                for level in levels + groups:
                    if get_slide(f"{directory}{level}/zarr.json") not in self._slides:
                        raise IncompleteSlideError(
                            f"slide {directory!r} is not complete: it has no tile of its level {level!r}"
                        )
                directories += [f"{directory}{group}/" for group in groups]

    def _read_states(self) -> dict[str, Change]:
        prefixes = [self._prefix]
        name, dot, extension = self._prefix.rpartition(".")
        if dot and DEEP_ZOOM_EXTENSION.startswith(dot + extension):
            prefixes.append(name + DEEP_ZOOM_SUFFIX)
        changes = (change for prefix in prefixes for change in list_slides(self._transport, self._bucket, prefix))
        return {change.slide: change for change in changes}

    def _read_descriptors(self, slides: Iterable[str]) -> dict[str, tuple[str, datetime]]:
        """Return the ETag and the modification time of the descriptor of each slide that has one."""
        keys = {_get_descriptor_key(slide): slide for slide in slides if slide.endswith(DEEP_ZOOM_SUFFIX)}
        # One listing has all descriptors of a directory.
        prefixes = {
            max(next(iterate_directories(key)), self._prefix) if key.startswith(self._prefix) else key for key in keys
        }
        descriptors = {}
        for prefix in prefixes:
            try:
                pages = list_pages(self._transport, self._bucket, prefix, "/")
                for entry in (entry for page in pages for entry in page.findall("{*}Contents")):
                    if slide := keys.get(unquote(entry.findtext("{*}Key", ""))):
                        modified_at = datetime.fromisoformat(entry.findtext("{*}LastModified", ""))
                        descriptors[slide] = (entry.findtext("{*}ETag", ""), modified_at)
            except RequestError as error:
                if not is_denied(error):  # The scope of a credential can be S_files/ alone.
                    raise
        return descriptors

    def _find_slide(self, key: str) -> str | None:
        return next((directory for directory in iterate_directories(key) if directory in self._slides), None)
