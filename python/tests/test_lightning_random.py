"""With any combination of Trainer options, training gets exactly the expected batches, or an error with the remedy.

The variable STRIPESEAL_SEED_COUNT sets the number of combinations.
"""

import os
import random
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import pytest
import torch
from conftest import Cluster
from pytorch_lightning import Callback, LightningModule, Trainer
from pytorch_lightning.callbacks import LearningRateFinder, ModelCheckpoint, OnExceptionCheckpoint
from pytorch_lightning.tuner.tuning import Tuner
from pytorch_lightning.utilities import CombinedLoader
from test_lightning import UnsizedDataset
from test_torch import get_keys, upload_slides
from torch.utils.data import DataLoader

from stripeseal import StorageIndex
from stripeseal.torch import ShuffledTiles, TileLoader

pytestmark = pytest.mark.filterwarnings("ignore")

BATCH_COUNT = 5
EPOCH_COUNT = 3
HOOK_NAMES = ["on_train_start", "on_train_epoch_start", "on_train_batch_end", "on_train_epoch_end"]


@pytest.fixture(scope="module")
def dataset(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> ShuffledTiles:
    client = cluster.create_bucket()
    upload_slides(client, 1, 4 * BATCH_COUNT)
    index = StorageIndex.build(client, "study/", tmp_path_factory.mktemp("index") / "index", range_size=30_000)
    return ShuffledTiles(client, index, batch_size=4, collate=get_keys)


@cache
def read_epoch(dataset: ShuffledTiles, worker_count: int, epoch: int) -> list[list[str]]:
    dataset.set_epoch(epoch)
    return list(DataLoader(dataset, batch_size=None, num_workers=worker_count))


@dataclass(frozen=True)
class Scenario:
    trainer_options: dict[str, Any]
    loader_options: dict[str, Any]
    keeps_loader: bool
    # The mode of the CombinedLoader, the length of its other loader, and whether that reports its length.
    other_loader: tuple[Any, int, bool] | None
    validation_loader: str | None
    sampling_hook: str | None
    set_epoch_hook: str | None
    estimates_steps: bool
    tuner: str | None
    fits_twice: bool
    failing_step: int | None

    @property
    def may_be_refused(self) -> bool:
        """Lightning prefetches beside a loader without a length, so a set_epoch can be too late."""
        return self.set_epoch_hook is not None and self.other_loader is not None and not self.other_loader[2]


def draw_scenario(generator: random.Random) -> Scenario:
    def draw_option(default: Any, *others: Any) -> Any:
        return generator.choice(others) if generator.random() < 0.35 else default

    mode = generator.choice(["min_size", "max_size", "max_size_cycle"])
    return Scenario(
        trainer_options={
            "limit_train_batches": draw_option(None, 2, 3, 4, 6),
            "reload_dataloaders_every_n_epochs": draw_option(0, 1, 2),
            "accumulate_grad_batches": draw_option(1, 2, 3),
            "max_steps": draw_option(-1, 7, 1000),
            "val_check_interval": draw_option(None, 1, 2),
            "check_val_every_n_epoch": draw_option(1, 2),
        },
        loader_options=draw_option({}, {}, {"num_workers": 2}, {"num_workers": 2, "persistent_workers": True}),
        keeps_loader=draw_option(False, True),
        other_loader=draw_option(None, (mode, generator.choice([3, 5, 7]), generator.random() < 0.3)),
        validation_loader=generator.choice([None, "own", "shared"]),
        sampling_hook=draw_option(None, "on_train_batch_start", *HOOK_NAMES),
        set_epoch_hook=draw_option(None, *HOOK_NAMES),
        estimates_steps=draw_option(False, True),
        tuner=draw_option(None, "method", "callback"),
        fits_twice=draw_option(False, True),
        failing_step=draw_option(None, *range(1, 9)),
    )


class CheckingModule(LightningModule):
    """Compares each batch with that of its own position, which it keeps in its checkpoints."""

    def __init__(self, dataset: ShuffledTiles, scenario: Scenario, failing_step: int | None = None) -> None:
        super().__init__()
        self.weight, self.learning_rate = torch.nn.Parameter(torch.ones(1)), 0.1
        self.dataset, self.scenario, self.failing_step = dataset, scenario, failing_step
        self.loader = self.create_loader()
        self.expected_position = self.step_count = 0
        self.validation_batches: list[list[str]] = []

    def create_loader(self) -> TileLoader:
        return TileLoader(self.dataset, **self.scenario.loader_options)

    def is_tuning(self) -> bool:
        return not self.trainer.checkpoint_callbacks

    def train_dataloader(self) -> Any:
        if not self.scenario.keeps_loader:
            self.loader = self.create_loader()
        if self.scenario.other_loader is None:
            return [self.loader]
        mode, length, is_sized = self.scenario.other_loader
        return CombinedLoader([self.loader, range(length) if is_sized else UnsizedDataset(length)], mode)

    def val_dataloader(self) -> TileLoader:
        return self.loader if self.scenario.validation_loader == "shared" else self.create_loader()

    def configure_optimizers(self) -> torch.optim.Optimizer:
        if self.scenario.estimates_steps:
            assert self.trainer.estimated_stepping_batches != 0
        return torch.optim.SGD(self.parameters())

    def training_step(self, batch: Any) -> torch.Tensor:
        if not self.is_tuning() and batch[0] is not None:
            if self.step_count == self.failing_step:
                self.failing_step = None
                raise InterruptedError
            epoch, batch_index = divmod(self.expected_position, BATCH_COUNT)
            assert batch[0] == read_epoch(self.dataset, self.loader.num_workers, epoch)[batch_index]
            self.expected_position += 1
            self.step_count += 1
        return self.weight.sum()

    def validation_step(self, batch: list[str]) -> None:
        self.validation_batches.append(batch)

    def on_validation_epoch_end(self) -> None:
        keys, self.validation_batches = [key for batch in self.validation_batches for key in batch], []
        if not self.is_tuning():  # A tuner sets limit_val_batches.
            assert len(keys) == len(set(keys)) == 4 * (2 if self.trainer.sanity_checking else BATCH_COUNT)

    def on_save_checkpoint(self, checkpoint: dict[str, Any]) -> None:
        checkpoint["expected_position"] = self.expected_position

    def on_load_checkpoint(self, checkpoint: dict[str, Any]) -> None:
        self.expected_position = checkpoint["expected_position"]

    def run_hook(self, name: str) -> None:
        if name == self.scenario.sampling_hook:
            next(iter(self.loader))
        if name == self.scenario.set_epoch_hook and not self.is_tuning():
            epoch = self.expected_position // BATCH_COUNT + 1
            self.loader.set_epoch(epoch)
            self.expected_position = epoch * BATCH_COUNT

    def on_train_start(self) -> None:
        self.run_hook("on_train_start")

    def on_train_epoch_start(self) -> None:
        self.run_hook("on_train_epoch_start")

    def on_train_batch_start(self, _batch: Any, batch_index: int) -> None:
        if batch_index == 1:
            self.run_hook("on_train_batch_start")

    def on_train_batch_end(self, _output: Any, _batch: Any, batch_index: int) -> None:
        if batch_index == 1:
            self.run_hook("on_train_batch_end")

    def on_train_epoch_end(self) -> None:
        self.run_hook("on_train_epoch_end")


class SavingCallback(Callback):
    """Lightning puts a user's callback before those of entry points, unlike a ModelCheckpoint."""

    def on_train_batch_end(self, trainer: Trainer, _module: Any, _output: Any, _batch: Any, batch_index: int) -> None:
        if batch_index == 1:
            trainer.save_checkpoint(Path(trainer.default_root_dir, f"user-{trainer.current_epoch}.ckpt"))


def create_trainer(scenario: Scenario, directory: Path, epoch_count: int, callbacks: list[Callback]) -> Trainer:
    return Trainer(
        accelerator="cpu",
        max_epochs=epoch_count,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        default_root_dir=directory,
        callbacks=[ModelCheckpoint(directory, "{epoch}", save_top_k=-1), *callbacks],
        limit_val_batches=None if scenario.validation_loader else 0,
        **scenario.trainer_options,
    )


def run_scenario(dataset: ShuffledTiles, scenario: Scenario, directory: Path, generator: random.Random) -> None:
    callbacks = [
        SavingCallback(),
        ModelCheckpoint(directory, "{step}", save_top_k=-1, every_n_train_steps=1),
        OnExceptionCheckpoint(directory, "exception"),
        *([LearningRateFinder(num_training_steps=3, update_attr=False)] if scenario.tuner == "callback" else []),
    ]
    module = CheckingModule(dataset, scenario, scenario.failing_step)
    trainer = create_trainer(scenario, directory, EPOCH_COUNT, callbacks)
    if scenario.tuner == "method":
        Tuner(trainer).lr_find(module, num_training=7, update_attr=False)
    for _ in range(2 if scenario.fits_twice else 1):
        with suppress(InterruptedError):
            trainer.fit(module)
        trainer.fit_loop.max_epochs = EPOCH_COUNT + 1
    trainer.save_checkpoint(directory / "final.ckpt")
    assert module.step_count > 0
    for kind in ("step", "epoch", "user", "exception", "final"):
        if paths := sorted(directory.glob(f"{kind}*.ckpt")):
            resumed, path = CheckingModule(dataset, scenario), generator.choice(paths)
            print(f"Resuming from {path.name}")
            create_trainer(scenario, directory / kind, EPOCH_COUNT + 2, []).fit(resumed, ckpt_path=path)
            assert resumed.step_count > 0 or scenario.trainer_options["max_steps"] > 0


@pytest.mark.parametrize("seed", range(int(os.environ.get("STRIPESEAL_SEED_COUNT", "30"))))
def test_random_scenario_gets_expected_batches(dataset: ShuffledTiles, tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    scenario = draw_scenario(generator)
    print(scenario)
    try:
        run_scenario(dataset, scenario, tmp_path, generator)
    except RuntimeError as error:
        if not (scenario.may_be_refused and "call set_epoch in train_dataloader" in str(error)):
            raise
