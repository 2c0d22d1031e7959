"""Serves a TileLoader to a Lightning Trainer.

Lightning fetches batches that it never trains, so no iteration within a Trainer moves the position of a training
loader. A callback moves it when a step ends, and raises before a step whose batch is not at that position.
"""

import inspect
import threading
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from importlib import import_module
from typing import Any

import torch.distributed

from stripeseal._group_rank import has_process_group
from stripeseal._lightning_caller import LightningCaller, find_lightning_caller
from stripeseal._references import list_referenced
from stripeseal._versions import check_version, is_version_supported
from stripeseal.torch import TileLoader

_CHECKPOINT_KEY = "stripeseal_loaders"

# These distinguish the state of a TileLoader from those of other loaders.
_STATE_KEYS = {"index", "epoch", "batch_index", "buffer_size"}

_MISSING_CALLBACK_MESSAGE = (
    "the Trainer lacks the callback that keeps the position of a TileLoader; install the stripeseal package with pip, "
    "so that Lightning finds its entry points, and keep TileLoaderCallback in trainer.callbacks"
)
_WRAPPER_MESSAGE = (
    "another iterable wraps the training TileLoader, so its trained batches are unknown; give Lightning "
    "the TileLoader itself, and transform batches in collate or on_before_batch_transfer"
)


def create_iterator(loader: TileLoader, caller: LightningCaller) -> Iterator[Any]:
    """Return the batches that `caller` must get from `loader`."""
    check_version(caller.package)
    trainer = caller.trainer
    is_training_loader = loader in _list_tile_loaders(caller.package, trainer.train_dataloader)
    if not caller.is_loop:
        loaders = trainer.val_dataloaders, trainer.test_dataloaders, trainer.predict_dataloaders
        if is_training_loader or loader in _list_tile_loaders(caller.package, loaders):
            return loader._read_batches(*loader._get_position())
        return loader._consume_batches()
    _check_world_size(loader, trainer)
    if trainer.predicting:
        _check_position_source(loader)
        _check_common_position(loader)
        return loader._read_batches(*loader._get_position())
    if trainer.training and is_training_loader:
        return _create_training_iterator(loader, caller)
    if trainer.training and loader not in _list_tile_loaders(caller.package, trainer.val_dataloaders):
        raise RuntimeError(_WRAPPER_MESSAGE)
    # An iteration of one rank alone may have moved the loader to another epoch.
    return loader._read_batches(trainer.strategy.broadcast(loader.epoch) if _is_divided(loader) else loader.epoch, 0)


def _is_divided(loader: TileLoader) -> bool:
    """Return whether all ranks of the Trainer read `loader` together."""
    return loader.dataset._explicit_rank is None and loader.dataset._find_rank()[1] > 1


def _check_world_size(loader: TileLoader, trainer: Any) -> None:
    world_size = loader.dataset._find_rank()[1]
    if loader.dataset._explicit_rank is None and world_size != trainer.world_size:
        raise RuntimeError(
            f"the process group or WORLD_SIZE divides the TileLoader's epoch between {world_size} ranks, but the "
            f"Trainer has {trainer.world_size}; pass rank and world_size to ShuffledTiles, 0 and 1 for all tiles"
        )


def _check_common_position(loader: TileLoader) -> None:
    """All ranks must call this together."""
    if _is_divided(loader) and has_process_group():
        positions: list[object] = [None] * torch.distributed.get_world_size()
        torch.distributed.all_gather_object(positions, loader._get_position())
        if len(set(positions)) > 1:
            raise RuntimeError(
                f"the ranks' TileLoaders are at different (epoch, batch_index): {positions}; "
                "call set_epoch or load_state_dict on all ranks"
            )


def _create_training_iterator(loader: TileLoader, caller: LightningCaller) -> Iterator[Any]:
    trainer = caller.trainer
    callback = next((callback for callback in trainer.callbacks if isinstance(callback, _TileLoaderCallback)), None)
    if callback is None and caller.is_tuner:
        return _generate_tuning_batches(loader, loader.epoch + trainer.current_epoch)
    # A new callback is sufficient only if it has missed neither a checkpoint nor a step.
    if callback is None and (trainer.ckpt_path is not None or trainer.global_step > 0):
        raise RuntimeError(_MISSING_CALLBACK_MESSAGE)
    return (callback or _create_callback(caller.package)).create_iterator(trainer, loader)


def _generate_tuning_batches(loader: TileLoader, epoch: int) -> Iterator[Any]:
    """A tuner removes all callbacks while it trains, and then discards its steps."""
    for batch in loader._read_batches(epoch, 0):
        if (caller := find_lightning_caller()) and not caller.is_tuner:
            raise RuntimeError(_MISSING_CALLBACK_MESSAGE)
        yield batch


def _list_loaders(package: str, collection: Any) -> list[Any]:
    return list(import_module(f"{package}.utilities").CombinedLoader(collection).flattened)


def _list_tile_loaders(package: str, collection: Any) -> list[TileLoader]:
    return [loader for loader in _list_loaders(package, collection) if isinstance(loader, TileLoader)]


def _read_states(checkpoint: dict[str, Any]) -> list[dict[str, Any]]:
    """A checkpoint of version 2.1 has only Lightning's own list of the states of all loaders."""
    loop_states = checkpoint.get("loops", {}).get("fit_loop", {}).get("state_dict", {}).get("combined_loader", [])
    states = checkpoint.get(_CHECKPOINT_KEY, loop_states)
    return [state for state in states if isinstance(state, dict) and state.keys() >= _STATE_KEYS]


def _check_position_source(loader: TileLoader) -> None:
    if loader._position_source == "iteration" and loader.batch_index > 0:
        raise RuntimeError(
            f"an iteration outside training left the TileLoader at batch_index={loader.batch_index}; read samples "
            "from another loader, or call loader.load_state_dict(loader.state_dict()) to continue from there"
        )


def _restore_epoch_start_hooks(fit_loop: Any) -> None:
    """After a checkpoint of an epoch's last step, Lightning would start the next epoch without on_train_epoch_start."""
    progress = fit_loop.epoch_progress.total
    if fit_loop.restarted_mid_epoch and progress.completed == progress.started:
        fit_loop.reset_restart_stage()


@dataclass
class _FetchQueue:
    """The positions of the batches that the training loop has fetched from `loader`, and not yet trained."""

    loader: TileLoader
    positions: deque[tuple[int, int]] = field(default_factory=deque)
    has_iterator_ended: bool = False

    def generate_batches(self, trainer: Any) -> Iterator[Any]:
        # Lightning keeps a prefetched batch only when it cycles a loader whose iterator has ended.
        if not self.has_iterator_ended:
            self.positions.clear()
        self.has_iterator_ended = False
        while not self.has_iterator_ended:
            position = self._get_fetch_position()
            for batch in self.loader._read_batches(*position):
                self.positions.append(position)
                position = self.loader._get_next_position(*position)
                yield batch
                if position[1] > 0 and position != self._get_fetch_position():
                    break  # A hook has called set_epoch or load_state_dict.
            else:
                # Lightning neither validates nor steps its schedulers after fewer than num_training_batches, so a
                # limited epoch continues with the loader's next epoch.
                self.has_iterator_ended = position[1] > 0 or trainer.num_training_batches >= len(self.loader)

    def check_next_batch(self, max_fetch_count: int) -> None:
        _check_position_source(self.loader)
        if not self.positions and self.has_iterator_ended:
            return  # In the mode max_size, a loader that has ended takes no part in later steps.
        if not 1 <= len(self.positions) <= max_fetch_count:
            raise RuntimeError(
                f"Lightning fetched {len(self.positions)} batches of a TileLoader for one step; list the loader once "
                "in train_dataloader, and do not iterate over its CombinedLoader in a hook"
            )
        if self.positions[0] != self.loader._get_position():
            raise RuntimeError(
                f"the TileLoader moved to (epoch, batch_index)={self.loader._get_position()} after Lightning had "
                f"fetched {self.positions[0]}; call set_epoch in train_dataloader, or give each training loader a "
                "length, so that Lightning does not prefetch"
            )

    def commit_batches(self, max_count: int) -> None:
        for _ in range(min(max_count, len(self.positions))):
            # The positions differ if the step has called set_epoch or load_state_dict.
            if (position := self.positions.popleft()) == self.loader._get_position():
                self.loader._set_position(*self.loader._get_next_position(*position), source=None)

    def discard_batches(self) -> None:
        self.positions.clear()
        self.has_iterator_ended = False

    def _get_fetch_position(self) -> tuple[int, int]:
        return self.loader._get_next_position(*self.positions[-1]) if self.positions else self.loader._get_position()


class _TileLoaderCallback:
    """Makes each training TileLoader continue after the last trained batch, also after a reload or a resume.

    Lightning adds it to each Trainer, through the entry points in pyproject.toml.
    """

    def __init__(self, package: str) -> None:
        self._package = package
        self._queues: dict[TileLoader, _FetchQueue] = {}
        # The states from which the next loaders continue, while there are no queues.
        self._states: list[dict[str, Any]] = []
        # Until training starts, a checkpoint overrides the position that the user has given a loader.
        self._is_resuming = False
        self._is_in_step = False
        self._takes_dataloader_iter = False
        # The TileLoaders that other training loaders hold.
        self._wrapped_loaders: list[TileLoader] = []

    def __reduce__(self) -> tuple[Any, ...]:
        return _create_callback, (self._package,)

    def create_iterator(self, trainer: Any, loader: TileLoader) -> Iterator[Any]:
        self._attach_loaders(trainer)
        _check_common_position(loader)
        return self._queues[loader].generate_batches(trainer)

    def setup(self, _trainer: Any, _module: Any, stage: str) -> None:
        if stage == "fit":
            self._is_resuming = False
            self._discard_batches()

    def on_save_checkpoint(self, _trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        if states := self._get_states():
            checkpoint[_CHECKPOINT_KEY] = states

    def on_load_checkpoint(self, trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        """Lightning itself restores no loader between epochs, or after estimated_stepping_batches."""
        if trainer.state.fn == "fit":
            self._queues, self._states = {}, _read_states(checkpoint)
            self._is_resuming = bool(self._states) or checkpoint.get("global_step", 0) > 0
            if self._states:
                self._precede_other_callbacks(trainer)

    def on_train_start(self, trainer: Any, _module: Any) -> None:
        self._attach_loaders(trainer)
        self._is_resuming = False
        if self._queues:
            _restore_epoch_start_hooks(trainer.fit_loop)

    def on_train_epoch_start(self, trainer: Any, _module: Any) -> None:
        self._attach_loaders(trainer)

    def on_train_batch_start(self, trainer: Any, *_arguments: Any) -> None:
        self._is_in_step, self._is_resuming = True, False
        for loader in self._wrapped_loaders:
            # A wrapper's thread has no Trainer on its stack, and an error in it could leave the Trainer waiting.
            if loader._position_source == "iteration" and loader._iteration_thread_id != threading.get_ident():
                raise RuntimeError(_WRAPPER_MESSAGE)
        if not self._takes_dataloader_iter:
            for queue in self._queues.values():
                # Lightning fetches one batch ahead if the epoch has no length.
                queue.check_next_batch(max_fetch_count=2 if trainer.num_training_batches == float("inf") else 1)

    def on_train_batch_end(self, *_arguments: Any) -> None:
        self._is_in_step = False
        for queue in self._queues.values():
            queue.commit_batches(len(queue.positions) if self._takes_dataloader_iter else 1)

    def on_train_epoch_end(self, *_arguments: Any) -> None:
        if self._is_in_step:  # on_train_batch_start has returned -1, or dataloader_iter has ended.
            self.on_train_batch_end()
        self._discard_batches()

    def _discard_batches(self) -> None:
        self._is_in_step = False
        for queue in self._queues.values():
            queue.discard_batches()

    def _get_states(self) -> list[dict[str, Any]]:
        return [loader.state_dict() for loader in self._queues] or self._states

    def _precede_other_callbacks(self, trainer: Any) -> None:
        """Their hooks may save a checkpoint or call set_epoch, so the position must be current by then."""
        trainer.callbacks = [self, *(callback for callback in trainer.callbacks if callback is not self)]

    def _attach_loaders(self, trainer: Any) -> None:
        """Give each new training loader the position of the loader that it replaces."""
        loaders = list(dict.fromkeys(_list_tile_loaders(self._package, trainer.train_dataloader)))
        training_loaders = _list_loaders(self._package, trainer.train_dataloader)
        self._wrapped_loaders = [held for held in list_referenced(training_loaders, TileLoader) if held not in loaders]
        if loaders:
            self._precede_other_callbacks(trainer)
            self._check_trainer(trainer)
        states = self._get_states()
        for index, loader in enumerate(loaders):
            if loader not in self._queues and (states or self._is_resuming):
                self._restore_state(loader, states[index] if len(states) == len(loaders) else None)
            _check_position_source(loader)
        for loader in [*self._queues, *loaders]:
            loader._position_source = None
        self._states = states
        self._queues = {loader: self._queues.get(loader) or _FetchQueue(loader) for loader in loaders}

    def _check_trainer(self, trainer: Any) -> None:
        if trainer.overfit_batches:
            raise RuntimeError(
                f"overfit_batches={trainer.overfit_batches} needs the same batches in each epoch, but a TileLoader "
                "advances; train with DataLoader(dataset, batch_size=None) instead"
            )
        parameters = inspect.signature(trainer.lightning_module.training_step).parameters
        self._takes_dataloader_iter = "dataloader_iter" in parameters
        if self._takes_dataloader_iter and len(_list_loaders(self._package, trainer.train_dataloader)) > 1:
            raise RuntimeError(
                "training_step takes dataloader_iter, which discards a batch of the TileLoader if another loader ends; "
                "take a batch instead, or make the TileLoader the only training loader"
            )

    def _restore_state(self, loader: TileLoader, state: dict[str, Any] | None) -> None:
        has_position = loader._position_source is not None
        if has_position and not self._is_resuming:
            return
        try:
            if state is None:
                raise ValueError("the checkpoint or the previous epoch has another number of TileLoaders")
            loader.load_state_dict(state)
        except ValueError as error:
            if not has_position:
                raise ValueError(f"{error}; to start another epoch, call the loader's set_epoch first") from None


def _create_callback(package: str) -> _TileLoaderCallback:
    bases = _TileLoaderCallback, import_module(package).Callback
    callback: _TileLoaderCallback = type("TileLoaderCallback", bases, {})(package)
    return callback


def _create_callbacks(package: str) -> list[_TileLoaderCallback]:
    """With an unsupported version, only a Trainer that reads from a TileLoader raises."""
    return [_create_callback(package)] if is_version_supported(package) else []


create_lightning_callback = partial(_create_callbacks, "lightning.pytorch")
create_pytorch_lightning_callback = partial(_create_callbacks, "pytorch_lightning")
