"""The callback that Lightning adds to each Trainer, through the entry points in pyproject.toml."""

from functools import partial
from importlib import import_module
from typing import Any

from stripeseal.torch import TileLoader

# These distinguish the state of a TileLoader from those of other loaders.
_STATE_KEYS = {"index", "epoch", "batch_index", "buffer_size"}
_MAX_UNTRAINED_COUNT = 2


def _list_states(checkpoint: dict[str, Any]) -> list[dict[str, Any]]:
    states = checkpoint.get("loops", {}).get("fit_loop", {}).get("state_dict", {}).get("combined_loader", [])
    return [state for state in states if isinstance(state, dict) and state.keys() >= _STATE_KEYS]


class _TileLoaderRestorer:
    """Loads the states that Lightning saves, but ignores between epochs and after estimated_stepping_batches."""

    def __init__(self, package: str) -> None:
        self._package = package
        self._states: list[dict[str, Any]] = []
        # Each loader's _yield_count minus the fetcher's count for this epoch. Only a discarded batch increases it.
        self._count_offsets: dict[TileLoader, int] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return _create_callback, (self._package,)

    def on_load_checkpoint(self, trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        if trainer.state.fn == "fit":
            self._states = _list_states(checkpoint)

    def on_save_checkpoint(self, trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        """Move each state back by the batches that were fetched, but not trained: a prefetched one and a failed one."""
        states, loop = _list_states(checkpoint), trainer.fit_loop
        # A step that takes dataloader_iter has another fetcher, and may take any number of batches.
        if not states or not hasattr(loop._data_fetcher, "prefetch_batches"):
            return
        untrained_count = loop._data_fetcher.fetched - loop.epoch_loop.batch_progress.current.processed
        # At the start of an epoch, one of the counters is still that of the previous one.
        if not 0 < untrained_count <= _MAX_UNTRAINED_COUNT:
            return
        for loader, state in zip(self._list_loaders(trainer), states, strict=False):
            # In the mode max_size, a loader that has ended takes no part in later batches.
            if loop._combined_loader._mode != "max_size" or loop._data_fetcher.fetched <= len(loader):
                position = max(state["epoch"] * len(loader) + state["batch_index"] - untrained_count, 0)
                state["epoch"], state["batch_index"] = divmod(position, max(len(loader), 1))

    def on_train_start(self, trainer: Any, _module: Any) -> None:
        if self._states:
            trainer.fit_loop.setup_data()  # A reload that is due would otherwise follow this hook.
        self._restore_states(trainer)
        self._count_offsets = {}
        self._track_new_loaders(trainer)

    def on_train_epoch_start(self, trainer: Any, _module: Any) -> None:
        self._restore_states(trainer)
        self._track_new_loaders(trainer)

    def on_train_batch_start(self, trainer: Any, *_arguments: Any) -> None:
        self._rewind_discarded_batches(trainer)

    def on_train_epoch_end(self, trainer: Any, _module: Any) -> None:
        self._rewind_discarded_batches(trainer)
        self._count_offsets = {loader: loader._yield_count for loader in self._count_offsets}
        # A resumed run cannot tell a reloaded loader from a kept one, so both must continue from this position.
        if trainer.reload_dataloaders_every_n_epochs:
            self._states = [loader.state_dict() for loader in self._list_loaders(trainer)]

    def on_fit_end(self, _trainer: Any, _module: Any) -> None:
        self._states, self._count_offsets = [], {}

    def _track_new_loaders(self, trainer: Any) -> None:
        is_combined = not isinstance(trainer.train_dataloader, TileLoader)
        loaders = self._list_loaders(trainer) if is_combined else []
        if loaders and hasattr(fetcher := trainer.fit_loop._data_fetcher, "prefetch_batches"):
            self._count_offsets = {
                loader: self._count_offsets.get(loader, loader._yield_count - fetcher.fetched) for loader in loaders
            }

    def _rewind_discarded_batches(self, trainer: Any) -> None:
        """The fetch that finds the end of one combined loader discards the batches of the loaders before it."""
        for loader, offset in self._count_offsets.items():
            fetcher = trainer.fit_loop._data_fetcher
            if fetcher.done and loader._yield_count - fetcher.fetched == offset + 1:
                loader._undo_last_yield()
            self._count_offsets[loader] = loader._yield_count - fetcher.fetched

    def _list_loaders(self, trainer: Any) -> list[TileLoader]:
        combined = import_module(f"{self._package}.utilities").CombinedLoader(trainer.train_dataloader)
        return [loader for loader in combined.flattened if isinstance(loader, TileLoader)]

    def _restore_states(self, trainer: Any) -> None:
        states, self._states = self._states, []
        if not states:
            return
        is_reloading = trainer.reload_dataloaders_every_n_epochs > 0
        for loader, state in zip(self._list_loaders(trainer), states, strict=False):
            # After Lightning has loaded a state, it may have prefetched a batch.
            if (is_reloading and loader._has_position) or loader._loaded_state is state:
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
