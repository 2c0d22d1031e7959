"""Passes the start of an iteration to DataLoader workers."""

import inspect
import multiprocessing
import os
import weakref
from typing import Any

import torch
from torch.utils.data import get_worker_info


def _is_worker_persistent() -> bool:
    """WorkerInfo lacks persistent_workers, so read the arguments of the worker's process. The default is True."""
    process: Any = multiprocessing.current_process()
    if getattr(process, "_target", None) is None:
        return True
    arguments = inspect.signature(process._target).bind(*process._args, **process._kwargs).arguments
    return bool(arguments.get("persistent_workers", True))


class Position:
    """An epoch and a batch index. A copy by fork, pickle or deepcopy is independent, except in a worker.

    A worker's first iteration uses the value with which it was copied. A persistent worker's later iterations read
    the shared memory of the source of its copy. So does its first iteration of a wrapped dataset, which a wrapper
    such as ChainDataset may start in any epoch.
    """

    def __init__(self) -> None:
        self._value = (0, 0)
        self._shared = torch.tensor(self._value)
        self._detach_from_source()

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self._detach_from_source()

    def set_value(self, epoch: int, batch_index: int) -> None:
        self._value, self._is_value_used = (epoch, batch_index), False
        self._is_value_copied = False
        self._shared.copy_(torch.tensor(self._value))

    def start_iteration(self, dataset: object) -> tuple[int, int]:
        """Return the epoch and the batch index for an iteration of `dataset`."""
        if worker := get_worker_info():
            may_be_stale = self._is_value_copied and worker.dataset is not dataset and _is_worker_persistent()
            if self._is_value_used or may_be_stale:
                self.set_value(*self._source.tolist())
        self._is_value_used = True
        return self._value

    def _detach_from_source(self) -> None:
        self._source, self._shared = self._shared, torch.tensor(self._value).share_memory_()
        self._is_value_used, self._is_value_copied = False, True
        _positions.add(self)


_positions: weakref.WeakSet[Position] = weakref.WeakSet()


def _detach_positions() -> None:
    for position in list(_positions):
        position._detach_from_source()


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=_detach_positions)
