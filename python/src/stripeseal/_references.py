"""Finds the objects that a wrapper holds, whatever its attributes are called."""

import gc
from types import FunctionType, ModuleType
from typing import TypeVar, cast

Target = TypeVar("Target")

_MAX_DEPTH = 5
# A longer container is data, such as the samples of a dataset.
_MAX_REFERENT_COUNT = 64


def list_referenced(roots: list[object], kind: type[Target]) -> list[Target]:
    """Return the instances of `kind` that are among `roots`, or a few references away from them."""
    found: list[Target] = []
    visited_ids: set[int] = set()
    for _ in range(_MAX_DEPTH):
        current, roots = roots, []
        for holder in current:
            # Classes, functions and modules refer to the rest of the program.
            if id(holder) in visited_ids or issubclass(type(holder), type | FunctionType | ModuleType):
                continue
            visited_ids.add(id(holder))
            if kind in type(holder).__mro__:
                found.append(cast(Target, holder))
            elif len(referents := gc.get_referents(holder)) <= _MAX_REFERENT_COUNT:
                roots += referents
    return found
