"""Passes the rank in the process group to DataLoader workers, which have no group, or an outdated copy of it."""

import os
import weakref
from collections.abc import Sequence
from typing import Any

import torch
import torch.distributed
from torch.utils.data import get_worker_info

_NO_GROUP = 0, 0


def has_process_group() -> bool:
    return torch.distributed.is_available() and torch.distributed.is_initialized()


class GroupRank:
    """Its owner writes the current rank to shared memory at each use, fork and pickling, and its workers read it."""

    def __init__(self) -> None:
        self._shared, self._owner_pid = torch.tensor(_NO_GROUP, device="cpu"), os.getpid()
        self._parent: torch.Tensor | None = None
        _instances.add(self)

    def __getstate__(self) -> dict[str, Any]:
        self.find_rank()
        return self.__dict__

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        _instances.add(self)

    def find_rank(self) -> tuple[int, int] | None:
        """Return the rank and the world size, or None without a process group."""
        if self._owner_pid != os.getpid() and not get_worker_info():
            # A program's own helper process follows its parent. A copy from a file has no shared memory.
            self._parent = self._shared if self._shared.is_shared() else None
            self._shared, self._owner_pid = torch.tensor(_NO_GROUP, device="cpu"), os.getpid()
        if self._owner_pid == os.getpid():
            # Unlike copy_, this can change a tensor that was created in inference mode.
            self._shared.share_memory_().numpy()[:] = self._find_owner_rank()
        rank, world_size = self._shared.tolist()
        return (rank, world_size) if world_size else None

    def _find_owner_rank(self) -> Sequence[int]:
        if has_process_group():
            return torch.distributed.get_rank(), torch.distributed.get_world_size()
        return _NO_GROUP if self._parent is None else self._parent.tolist()


_instances: weakref.WeakSet[GroupRank] = weakref.WeakSet()


def _publish_ranks() -> None:
    for instance in list(_instances):
        instance.find_rank()


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(before=_publish_ranks)
