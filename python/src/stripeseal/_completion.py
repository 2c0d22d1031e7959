"""Checks that the slides of a read are complete."""

from collections.abc import Callable, Iterable, Iterator

from stripeseal._changes import Change
from stripeseal._errors import IncompleteSlideError

MARKER = "_SUCCESS"


def convert_slide(slide: str) -> str:
    """Return the directory of a slide, with its final slash."""
    if not slide.rstrip("/"):
        raise ValueError(f"slide is {slide!r}, expected a directory")
    return slide.rstrip("/") + "/"


def is_marker(key: str) -> bool:
    return key.endswith("/" + MARKER)


def _iterate_directories(key: str) -> Iterator[str]:
    """Yield the directories of key, innermost first. A directory is in itself."""
    end = len(key)
    while (end := key.rfind("/", 0, end)) >= 0:
        yield key[: end + 1]
    yield ""


class CompletionCheck:
    """The states of the slides under a prefix at the start of a read."""

    def __init__(self, list_slides: Callable[[], Iterable[Change]]) -> None:
        self._list_slides = list_slides
        self._slides = self._read_states()
        self._required_slides: set[str] = set()

    def require_key(self, key: str) -> None:
        """Raise unless the slide of key was complete. A Deep Zoom descriptor counts as a part of its slide."""
        tile_directory = key.removesuffix(".dzi") + "_files/"
        slide = tile_directory if key.endswith(".dzi") and tile_directory in self._slides else self._find_slide(key)
        if slide is None:
            raise IncompleteSlideError(f"no complete slide has {key!r}")
        if self._slides[slide].event != "completed":
            raise IncompleteSlideError(
                f"slide {slide!r} of {key!r} is not complete: its last change is not a put of {slide + MARKER!r}"
            )
        self._required_slides.add(slide)

    def require_directory(self, directory: str) -> None:
        """Raise unless the slide of directory, and each slide inside it, was complete."""
        for name in [directory, *(slide for slide in self._slides if slide.startswith(directory))]:
            self.require_key(name)

    def require_no_change(self) -> None:
        """Raise if a required slide has changed since the start, or has got another slide inside it."""
        current = self._read_states()
        for name in sorted(current.keys() | self._slides.keys()):
            if current.get(name) != self._slides.get(name) and self._find_slide(name) in self._required_slides:
                raise IncompleteSlideError(f"slide {name!r} has changed during the read")

    def _read_states(self) -> dict[str, Change]:
        return {change.slide: change for change in self._list_slides()}

    def _find_slide(self, key: str) -> str | None:
        return next((directory for directory in _iterate_directories(key) if directory in self._slides), None)
