"""The callback that Lightning adds to each Trainer, through the entry points in pyproject.toml."""

from functools import partial
from importlib import import_module
from itertools import chain
from typing import Any
from weakref import ref

from stripeseal.torch import TileLoader, _started_loaders

# These distinguish the state of a TileLoader from those of other loaders.
_STATE_KEYS = {"index", "epoch", "batch_index", "buffer_size"}


def _get_loop_state(checkpoint: dict[str, Any]) -> Any:
    return checkpoint.get("loops", {}).get("fit_loop", {}).get("state_dict", {})


def _filter_states(states: list[Any]) -> list[dict[str, Any]]:
    return [state for state in states if isinstance(state, dict) and state.keys() >= _STATE_KEYS]


def _takes_dataloader_iter(trainer: Any) -> bool:
    """Such a training step has another fetcher, and may take any number of batches."""
    return not hasattr(trainer.fit_loop._data_fetcher, "prefetch_batches")


def _get_prefetched_batches(trainer: Any) -> Any:
    """Lightning fetches one batch ahead if the combined loader has no length, starting in setup_data."""
    return getattr(trainer.fit_loop._data_fetcher, "batches", [])


def _extend_limited_iterators(trainer: Any) -> None:
    """Continue into a loader's next epoch if Lightning's epochs are shorter, as with limit_train_batches.

    Lightning neither validates nor steps its schedulers after an epoch with fewer than num_training_batches.
    """
    combined = trainer.fit_loop._combined_loader
    for index, loader in enumerate(combined.flattened):
        if isinstance(loader, TileLoader) and not isinstance(iterator := combined._iterator.iterators[index], chain):
            next_epoch = loader if trainer.num_training_batches < len(loader) else ()
            combined._iterator.iterators[index] = chain(iterator, next_epoch)


class _TileLoaderRestorer:
    """Makes each TileLoader continue after its last trained batch, in a new epoch, after a reload and after a resume.

    Lightning discards the batches that it has fetched but not trained. It also ignores the states in a checkpoint
    between epochs and after estimated_stepping_batches.
    """

    def __init__(self, package: str) -> None:
        self._package = package
        # The loader states of a checkpoint, or of the loaders before a reload, until they are restored.
        self._states: list[Any] = []
        # The counters of the loaders and of Lightning when no loader was ahead of the training.
        self._yield_counts: dict[TileLoader, int] = {}
        self._epoch_count = self._step_count = self._fetch_count = 0
        # A Tuner saves a checkpoint before the trainer has its loaders, trains without callbacks, and then loads it.
        self._saved_yield_counts: dict[ref[TileLoader], int] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return _create_callback, (self._package,)

    def setup(self, _trainer: Any, _module: Any, stage: str) -> None:
        if stage == "fit":
            self._states, self._yield_counts, self._saved_yield_counts = [], {}, None

    def on_load_checkpoint(self, trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        if trainer.state.fn == "fit":
            states = _get_loop_state(checkpoint).get("combined_loader", [])
            self._states = states if _filter_states(states) else []
            if self._saved_yield_counts is not None and not self._states:
                for loader in self._list_loaders(trainer):
                    loader._rewind_position(loader._yield_count - self._saved_yield_counts.get(ref(loader), 0))
                    loader.sampler.set_epoch(checkpoint["epoch"])

    def on_save_checkpoint(self, trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        loop_state = _get_loop_state(checkpoint)
        states, unrestored_states = _filter_states(loop_state.get("combined_loader", [])), _filter_states(self._states)
        if not states:
            loaders = {key: key() for key in _started_loaders.keyrefs()}
            self._saved_yield_counts = {key: value._yield_count for key, value in loaders.items() if value is not None}
            if self._states:  # A resumed run has no loaders yet.
                loop_state.setdefault("combined_loader", self._states)
            return
        for index, (loader, state) in enumerate(zip(self._list_loaders(trainer), states, strict=False)):
            if loader not in self._yield_counts and index < len(unrestored_states):
                state.update(unrestored_states[index])
            else:
                untrained_count = self._count_untrained_batches(trainer, loader)
                state["epoch"], state["batch_index"] = loader._get_earlier_position(untrained_count)

    def on_train_start(self, trainer: Any, _module: Any) -> None:
        self._rewind_loaders(trainer)
        if self._states:
            trainer.fit_loop.setup_data()  # A reload that is due would otherwise follow this hook.
            self._rewind_loaders(trainer)
            self._restore_states(trainer, is_resuming=True)
            self._replace_prefetched_batches(trainer)

    def on_train_epoch_start(self, trainer: Any, _module: Any) -> None:
        self._rewind_loaders(trainer)
        self._restore_states(trainer)
        for loader in self._yield_counts:  # The module's hook follows this one, and may read a sample.
            loader._restart_yield_count = loader._yield_count

    def on_train_batch_start(self, trainer: Any, *_arguments: Any) -> None:
        for loader in self._yield_counts:
            loader._restart_yield_count = None
        _extend_limited_iterators(trainer)
        if self._yield_counts and _takes_dataloader_iter(trainer):
            self._record_counters(trainer)
        elif self._yield_counts:
            self._exclude_other_iterators(trainer)

    def on_train_epoch_end(self, trainer: Any, _module: Any) -> None:
        self._rewind_loaders(trainer)
        # A resumed run cannot tell a reloaded loader from a kept one, so both must continue from this position.
        if trainer.reload_dataloaders_every_n_epochs:
            self._states = [loader.state_dict() for loader in self._list_loaders(trainer)]

    def on_exception(self, trainer: Any, *_arguments: Any) -> None:
        if self._yield_counts and trainer.fit_loop._data_fetcher is not None:
            self._rewind_loaders(trainer)

    def _count_untrained_batches(self, trainer: Any, loader: TileLoader) -> int:
        """Count a prefetched batch, those of an unfinished step, and one that the end of another loader discarded."""
        loop = trainer.fit_loop
        if loop._data_fetcher is None or len(loader) == 0:
            return 0
        if loader not in self._yield_counts:
            return min(len(_get_prefetched_batches(trainer)), loader._yield_count)
        yield_count = loader._yield_count - self._yield_counts[loader]
        step_count: int = loop.epoch_loop.batch_progress.total.processed - self._step_count
        if _takes_dataloader_iter(trainer):
            # Its StopIteration ends the epoch within a step, which Lightning neither counts nor repeats.
            has_step_ended = step_count > 0 or loop.epoch_progress.total.processed > self._epoch_count
            fetch_count: int = max(loop._data_fetcher.fetched - self._fetch_count, 0)
            return max(yield_count - fetch_count, 0) if has_step_ended else yield_count
        # In the mode max_size, a loader that has ended takes no part in later steps.
        return max(yield_count - step_count, 0)

    def _exclude_other_iterators(self, trainer: Any) -> None:
        """At the start of a step, Lightning has fetched only its batch and the prefetch. A hook took any other yields.

        Those precede the step's batch, so a rewind that counted them would repeat trained batches.
        """
        fetcher = trainer.fit_loop._data_fetcher
        step_count = trainer.fit_loop.epoch_loop.batch_progress.total.processed - self._step_count
        max_fetch_count = step_count + 1 + (fetcher.prefetch_batches if fetcher.length is None else 0)
        for loader, yield_count in self._yield_counts.items():
            self._yield_counts[loader] = max(yield_count, loader._yield_count - max_fetch_count)

    def _rewind_loaders(self, trainer: Any) -> None:
        for loader in self._list_loaders(trainer):
            loader._rewind_position(self._count_untrained_batches(trainer, loader))
            loader._restart_yield_count = None
        self._record_counters(trainer)

    def _record_counters(self, trainer: Any) -> None:
        self._yield_counts = {loader: loader._yield_count for loader in self._list_loaders(trainer)}
        if self._yield_counts:
            self._epoch_count = trainer.fit_loop.epoch_progress.total.processed
            self._step_count = trainer.fit_loop.epoch_loop.batch_progress.total.processed
            self._fetch_count = trainer.fit_loop._data_fetcher.fetched

    def _replace_prefetched_batches(self, trainer: Any) -> None:
        """A resumed run keeps the iterators that it started before the restore. Those of other loaders must stay."""
        batches, combined = _get_prefetched_batches(trainer), trainer.fit_loop._combined_loader
        if not batches:
            return
        ((batch, *indexes),), iterators = batches, combined._iterator.iterators
        parts = combined._spec.flatten_up_to(batch)
        for index, loader in enumerate(combined.flattened):
            if isinstance(loader, TileLoader):
                loader.sampler.set_epoch(trainer.fit_loop.epoch_progress.current.processed)
                iterators[index] = iter(loader)
                parts[index] = next(iterators[index], None)
        batches[0] = (combined._spec.unflatten(parts), *indexes)

    def _list_loaders(self, trainer: Any) -> list[TileLoader]:
        combined = import_module(f"{self._package}.utilities").CombinedLoader(trainer.train_dataloader)
        return [loader for loader in combined.flattened if isinstance(loader, TileLoader)]

    def _restore_states(self, trainer: Any, is_resuming: bool = False) -> None:
        states, self._states = _filter_states(self._states), []
        if not states:
            return
        is_reloading = trainer.reload_dataloaders_every_n_epochs > 0
        for loader, state in zip(self._list_loaders(trainer), states, strict=False):
            # Before a resume, Lightning may have prefetched from one loader several times.
            has_position = loader._explicit_position is not None if is_resuming else loader._has_position
            if is_reloading and has_position:
                continue
            try:
                loader.load_state_dict(state)
            except ValueError as error:
                # A reloaded loader may have other parameters, and then starts at the trainer's epoch.
                if not is_reloading and not loader._has_position:
                    raise ValueError(f"{error}; to start another epoch, call the loader's set_epoch first") from None


def _create_callback(package: str) -> Any:
    """Lightning is distributed under two package names, each with its own Callback class."""
    lightning = import_module(package)
    if lightning.__version__.startswith("1."):
        return []  # Its checkpoints have no loader states, and it lacks utilities.CombinedLoader.
    return type("TileLoaderRestorer", (_TileLoaderRestorer, lightning.Callback), {})(package)


create_lightning_callback = partial(_create_callback, "lightning.pytorch")
create_pytorch_lightning_callback = partial(_create_callback, "pytorch_lightning")
