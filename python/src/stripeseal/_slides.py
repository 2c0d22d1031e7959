"""Maps a key to its slides, as internal/base/tile/slide_names.go does. Both are tested with the same vectors."""

import re
from collections.abc import Iterator

MARKER = "_SUCCESS"
DEEP_ZOOM_EXTENSION = ".dzi"
DEEP_ZOOM_SUFFIX = "_files/"

_COORDINATES = re.compile(r"(?<=/)(?:(?:[0-9]{1,4}|c)/)*\Z")
_SLIDE_FILE = re.compile(r"\.(?:dcm|svs|ndpi|btf|qptiff|bif|czi|scn|mrxs|vsi|isyntax)\Z", re.IGNORECASE)
_GRID_FILE = re.compile(r"[0-9]+(?:\.|\Z)")
# The least number of digits of a directory that is no level of a pyramid.
_MIN_IDENTIFIER_LENGTH = 3


def convert_slide(slide: str) -> str:
    """Return the directory of a slide, with its final slash."""
    if not slide.rstrip("/"):
        raise ValueError(f"slide is {slide!r}, expected a directory")
    return slide.rstrip("/") + "/"


def is_marker(key: str) -> bool:
    return key.endswith("/" + MARKER)


def is_zarr(directory: str) -> bool:
    return directory.lower().endswith(".zarr/")


def _is_pyramid(directory: str) -> bool:
    return directory.endswith(DEEP_ZOOM_SUFFIX) or is_zarr(directory)


def iterate_directories(key: str) -> Iterator[str]:
    """Yield the directories of key, innermost first. A directory is in itself."""
    end = len(key)
    while (end := key.rfind("/", 0, end)) >= 0:
        yield key[: end + 1]
    yield ""


def get_slide(key: str) -> str:
    """Return the innermost slide of key."""
    directory = next(iterate_directories(key))
    name, slide = key[len(directory) :], _COORDINATES.sub("", directory, count=1)
    if name.endswith(DEEP_ZOOM_EXTENSION):
        return key.removesuffix(DEEP_ZOOM_EXTENSION) + DEEP_ZOOM_SUFFIX
    if name == MARKER:
        return directory
    if any(map(_is_pyramid, iterate_directories(slide))):
        return slide
    if _SLIDE_FILE.search(name):
        return directory
    for number in directory[len(slide) :].split("/"):
        if len(number) < _MIN_IDENTIFIER_LENGTH or (_GRID_FILE.match(name) and number[0] != "0"):
            break
        slide += number + "/"
    return slide


def list_key_slides(key: str) -> list[str]:
    """Return the slide of key, and then each Deep Zoom or Zarr directory around that."""
    slide, *outer = iterate_directories(get_slide(key))
    return [slide, *filter(_is_pyramid, outer)] if slide else []
