"""The callback that Lightning adds to each Trainer, through the entry points in pyproject.toml."""

from functools import partial
from importlib import import_module
from typing import Any

from stripeseal.torch import TileLoader

# These distinguish the state of a TileLoader from those of other loaders.
_STATE_KEYS = {"index", "epoch", "batch_index", "buffer_size"}


class _TileLoaderRestorer:
    """Loads the states that Lightning saves, but ignores between epochs and after estimated_stepping_batches."""

    def __init__(self, package: str) -> None:
        self._package = package
        self._states: list[dict[str, Any]] = []

    def __reduce__(self) -> tuple[Any, ...]:
        return _create_callback, (self._package,)

    def on_load_checkpoint(self, trainer: Any, _module: Any, checkpoint: dict[str, Any]) -> None:
        if trainer.state.fn == "fit":
            loop_state = checkpoint.get("loops", {}).get("fit_loop", {}).get("state_dict", {})
            states = loop_state.get("combined_loader", [])
            self._states = [state for state in states if isinstance(state, dict) and state.keys() >= _STATE_KEYS]

    def on_train_start(self, trainer: Any, _module: Any) -> None:
        if self._states:
            trainer.fit_loop.setup_data()  # A reload that is due would otherwise follow this hook.
        self._restore_states(trainer)

    def on_train_epoch_start(self, trainer: Any, _module: Any) -> None:
        self._restore_states(trainer)

    def on_train_epoch_end(self, trainer: Any, _module: Any) -> None:
        # A resumed run cannot tell a reloaded loader from a kept one, so both must continue from this position.
        if trainer.reload_dataloaders_every_n_epochs:
            self._states = [loader.state_dict() for loader in self._list_loaders(trainer)]

    def on_fit_end(self, _trainer: Any, _module: Any) -> None:
        self._states = []

    def _list_loaders(self, trainer: Any) -> list[TileLoader]:
        combined = import_module(f"{self._package}.utilities").CombinedLoader(trainer.train_dataloader)
        return [loader for loader in combined.flattened if isinstance(loader, TileLoader)]

    def _restore_states(self, trainer: Any) -> None:
        states, self._states = self._states, []
        if not states:
            return
        is_reloading = trainer.reload_dataloaders_every_n_epochs > 0
        for loader, state in zip(self._list_loaders(trainer), states, strict=False):
            if is_reloading and loader._has_position:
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
