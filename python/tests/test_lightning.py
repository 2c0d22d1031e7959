"""A resumed Lightning run gets the batches of an uninterrupted one. The package must be installed."""

import json
import os
import pickle
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, islice, repeat
from pathlib import Path
from typing import Any, cast
from unittest.mock import Mock, patch

import pytest
import torch
from pytorch_lightning import LightningModule, Trainer
from pytorch_lightning.callbacks import ModelCheckpoint, OnExceptionCheckpoint
from pytorch_lightning.tuner.tuning import Tuner
from pytorch_lightning.utilities import CombinedLoader
from test_torch import get_keys, upload_slides
from torch.multiprocessing.spawn import ProcessRaisedException
from torch.utils.data import DataLoader, IterableDataset

from stripeseal import Client, StorageIndex
from stripeseal.torch import ShuffledTiles, TileLoader

pytestmark = pytest.mark.filterwarnings("ignore:::pytorch_lightning")


class RecordingModule(LightningModule):
    def __init__(self, create_loader: Callable[[], DataLoader[Any]], estimates_steps: bool = False) -> None:
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(1))
        self.create_loader, self.estimates_steps = create_loader, estimates_steps
        self.batches: list[list[str]] = []

    def train_dataloader(self) -> DataLoader[Any]:
        return self.create_loader()

    def training_step(self, batch: list[str]) -> torch.Tensor:
        self.batches.append(batch)
        return self.weight.sum()

    def configure_optimizers(self) -> torch.optim.Optimizer:
        if self.estimates_steps:
            assert self.trainer.estimated_stepping_batches > 0
        return torch.optim.SGD(self.parameters())


@pytest.fixture
def dataset(client: Client, tmp_path: Path) -> ShuffledTiles:
    upload_slides(client, 1, 50)
    index = StorageIndex.build(client, "study/", tmp_path / "index", range_size=30_000)
    return ShuffledTiles(client, index, batch_size=10, collate=get_keys)


def create_trainer(directory: Path, step_interval: int | None = None, **options: Any) -> Trainer:
    saver = ModelCheckpoint(directory, "{step}", save_top_k=-1, every_n_train_steps=step_interval)
    return Trainer(accelerator="cpu", max_epochs=3, logger=False, enable_progress_bar=False, callbacks=saver, **options)


@pytest.mark.parametrize("step_interval", [None, 1])
@pytest.mark.parametrize("estimates_steps", [False, True])
@pytest.mark.parametrize(("batch_limit", "reload_interval"), [(5, 0), (3, 0), (3, 1), (3, 2)])
def test_resumed_run_gets_remaining_batches(
    dataset: ShuffledTiles,
    tmp_path: Path,
    step_interval: int | None,
    estimates_steps: bool,
    batch_limit: int,
    reload_interval: int,
) -> None:
    options = {"limit_train_batches": batch_limit, "reload_dataloaders_every_n_epochs": reload_interval}
    original = RecordingModule(partial(TileLoader, dataset), estimates_steps)
    create_trainer(tmp_path, step_interval, **options).fit(original)
    # The loader's epoch has 5 batches, so with a limit of 3 it ends within the trainer's second epoch.
    for step in range(3, 7) if step_interval else (batch_limit, 2 * batch_limit):
        resumed = RecordingModule(partial(TileLoader, dataset), estimates_steps)
        create_trainer(tmp_path / "resumed", None, **options).fit(resumed, ckpt_path=tmp_path / f"step={step}.ckpt")
        assert resumed.batches == original.batches[step:], f"{step=}"


class UnsizedDataset(IterableDataset[int]):
    def __init__(self, item_count: int = 12) -> None:
        self.item_count = item_count

    def __iter__(self) -> Iterator[int]:
        return iter(range(self.item_count))


class FailingModule(RecordingModule):
    """Its step raises after `step_count` batches. An unsized loader makes Lightning fetch one batch ahead."""

    def __init__(self, dataset: ShuffledTiles, has_unsized_loader: bool, step_count: int | None = None) -> None:
        super().__init__(partial(TileLoader, dataset))
        self.has_unsized_loader, self.step_count = has_unsized_loader, step_count

    def train_dataloader(self) -> Any:
        return [self.create_loader(), *([DataLoader(UnsizedDataset())] if self.has_unsized_loader else [])]

    def training_step(self, batch: Any) -> torch.Tensor:
        if len(self.batches) == self.step_count:
            raise InterruptedError
        return super().training_step(batch[0])


@pytest.mark.parametrize("step", [3, 4, 5, 7])
@pytest.mark.parametrize(("is_saved_on_exception", "has_unsized_loader"), [(True, False), (False, True), (True, True)])
def test_resumed_run_gets_fetched_but_untrained_batches(
    dataset: ShuffledTiles, tmp_path: Path, step: int, is_saved_on_exception: bool, has_unsized_loader: bool
) -> None:
    trainer: Any = create_trainer(tmp_path, 1)
    trainer.callbacks.append(OnExceptionCheckpoint(tmp_path, "exception"))
    with pytest.raises(InterruptedError):
        trainer.fit(FailingModule(dataset, has_unsized_loader, step))
    path = tmp_path / ("exception.ckpt" if is_saved_on_exception else f"step={step}.ckpt")
    resumed, loader = FailingModule(dataset, has_unsized_loader), TileLoader(dataset)
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=path)
    assert resumed.batches[: 10 - step] == [*loader, *loader][step:]


def test_run_beside_unsized_loader_drops_no_batch(dataset: ShuffledTiles, tmp_path: Path) -> None:
    module, loader = FailingModule(dataset, has_unsized_loader=True), TileLoader(dataset)
    create_trainer(tmp_path).fit(module)
    assert module.batches[:15] == [*loader, *loader, *loader]


class CombinedModule(RecordingModule):
    def training_step(self, batch: Any) -> torch.Tensor:
        tile_batches = [part for part in batch if isinstance(part, list)]
        self.batches.extend(tile_batches)
        return self.weight.sum()


@pytest.mark.parametrize(
    ("mode", "unsized_count", "is_tile_loader_first", "options"),
    [
        *[("max_size_cycle", count, True, {}) for count in (3, 7, 10)],
        ("max_size_cycle", 7, False, {}),
        ("max_size_cycle", 7, True, {"limit_train_batches": 20}),
        *[("min_size", count, True, {}) for count in (1, 3)],
        ("max_size", 7, True, {}),
        ("max_size_cycle", 7, False, {"reload_dataloaders_every_n_epochs": 1}),
        ("max_size", 3, True, {"reload_dataloaders_every_n_epochs": 2}),
    ],
)
def test_combined_loader_yields_consecutive_batches(
    dataset: ShuffledTiles,
    tmp_path: Path,
    mode: Any,
    unsized_count: int,
    is_tile_loader_first: bool,
    options: dict[str, Any],
) -> None:
    def combine_loaders() -> Any:
        loaders = [TileLoader(dataset), DataLoader(UnsizedDataset(unsized_count))]
        return CombinedLoader(loaders if is_tile_loader_first else loaders[::-1], mode)

    loader = TileLoader(dataset)
    expected = [batch for _ in range(12) for batch in loader]
    module = CombinedModule(combine_loaders)
    create_trainer(tmp_path, **options).fit(module)
    assert len(module.batches) >= 3
    assert module.batches == expected[: len(module.batches)]


@pytest.mark.parametrize("is_sized", [True, False])
def test_combined_loader_resumes_at_end_of_epoch(dataset: ShuffledTiles, tmp_path: Path, is_sized: bool) -> None:
    def combine_loaders() -> Any:
        other: Any = range(7) if is_sized else UnsizedDataset(7)
        return CombinedLoader([TileLoader(dataset), DataLoader(other)], "max_size_cycle")

    original, resumed = CombinedModule(combine_loaders), CombinedModule(combine_loaders)
    create_trainer(tmp_path).fit(original)
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "step=14.ckpt")
    assert len(resumed.batches) == 7
    assert resumed.batches == original.batches[14:]


def combine_with_unsized_loader(dataset: ShuffledTiles, mode: Any = "max_size_cycle") -> Any:
    return CombinedLoader([TileLoader(dataset), DataLoader(UnsizedDataset(7))], mode)


def list_consecutive_batches(dataset: ShuffledTiles, batch_count: int) -> list[list[str]]:
    return list(islice(chain.from_iterable(repeat(TileLoader(dataset))), batch_count))


class ValidatingModule(CombinedModule):
    failing_epoch: int | None = None

    def val_dataloader(self) -> Any:
        return range(2)

    def validation_step(self, batch: int) -> None:
        if (self.current_epoch, batch) == (self.failing_epoch, 1):
            raise InterruptedError


def test_run_beside_unsized_loader_resumes_in_validation(dataset: ShuffledTiles, tmp_path: Path) -> None:
    failed, resumed = (ValidatingModule(partial(combine_with_unsized_loader, dataset)) for _ in range(2))
    failed.failing_epoch = 1
    trainer: Any = create_trainer(tmp_path)
    trainer.callbacks.append(OnExceptionCheckpoint(tmp_path, "exception"))
    with pytest.raises(InterruptedError):
        trainer.fit(failed)
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "exception.ckpt")
    assert failed.batches + resumed.batches == list_consecutive_batches(dataset, 21)


def test_resumed_run_keeps_prefetched_item_of_other_loader(dataset: ShuffledTiles, tmp_path: Path) -> None:
    def combine_with_iterator() -> Any:
        return CombinedLoader([TileLoader(dataset), ([str(index)] for index in range(3))], "max_size")

    create_trainer(tmp_path).fit(CombinedModule(partial(combine_with_unsized_loader, dataset)))
    resumed = CombinedModule(combine_with_iterator)
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "step=14.ckpt")
    assert resumed.batches == [list_consecutive_batches(dataset, 15)[14], ["0"], ["1"], ["2"]]


class EarlyStoppingModule(CombinedModule):
    def on_train_batch_start(self, batch: Any, batch_index: int) -> int | None:
        if batch_index < 2:
            return None
        self.batches.append(batch[0])
        return -1


class IteratingModule(CombinedModule):
    def training_step(self, dataloader_iter: Any) -> torch.Tensor:
        return super().training_step(next(dataloader_iter)[0])


def test_next_epoch_gets_batch_that_module_has_not_received(dataset: ShuffledTiles, tmp_path: Path) -> None:
    module = EarlyStoppingModule(partial(combine_with_unsized_loader, dataset))
    create_trainer(tmp_path).fit(module)
    assert module.batches == list_consecutive_batches(dataset, 9)


def test_dataloader_iter_of_several_loaders_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    with pytest.raises(RuntimeError, match="only training loader"):
        create_trainer(tmp_path).fit(IteratingModule(partial(combine_with_unsized_loader, dataset)))


def test_checkpoint_of_run_that_fails_before_training_keeps_position(dataset: ShuffledTiles, tmp_path: Path) -> None:
    original, resumed = RecordingModule(partial(TileLoader, dataset)), RecordingModule(partial(TileLoader, dataset))
    create_trainer(tmp_path, 1).fit(original)
    trainer: Any = create_trainer(tmp_path / "failed")
    trainer.callbacks.append(OnExceptionCheckpoint(tmp_path, "exception"))
    # Lightning would leave DataLoader patched for all later tests, because the hook raises.
    patcher_name = "pytorch_lightning.trainer.connectors.data_connector._replace_dunder_methods"
    with patch(patcher_name), pytest.raises(InterruptedError):
        trainer.fit(RecordingModule(Mock(side_effect=InterruptedError)), ckpt_path=tmp_path / "step=7.ckpt")
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "exception.ckpt")
    assert resumed.batches == original.batches[7:]


def test_checkpoint_of_resumed_finished_run_keeps_position(dataset: ShuffledTiles, tmp_path: Path) -> None:
    module = RecordingModule(partial(TileLoader, dataset))
    create_trainer(tmp_path, limit_train_batches=3).fit(module)
    trainer = create_trainer(tmp_path / "finished", limit_train_batches=3)
    trainer.fit(module, ckpt_path=tmp_path / "step=9.ckpt")
    trainer.save_checkpoint(tmp_path / "final.ckpt")
    extended = create_trainer(tmp_path / "extended", limit_train_batches=3)
    extended.fit_loop.max_epochs = 4
    extended.fit(module, ckpt_path=tmp_path / "final.ckpt")
    assert module.batches == list_consecutive_batches(dataset, 12)


class SchedulingModule(ValidatingModule):
    """Records the step and the scheduler's epoch at each validation."""

    def __init__(self, create_loader: Callable[[], Any]) -> None:
        super().__init__(create_loader)
        self.learning_rate = 0.1
        self.validations: list[tuple[int, int]] = []

    def configure_optimizers(self) -> Any:
        optimizer = super().configure_optimizers()
        self.scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
        return [optimizer], [self.scheduler]

    def on_validation_start(self) -> None:
        if not self.trainer.sanity_checking:
            self.validations.append((self.global_step, self.scheduler.last_epoch))


@pytest.mark.parametrize("batch_limit", [4, 0.8, None])
def test_limited_epochs_validate_and_step_scheduler(
    dataset: ShuffledTiles, tmp_path: Path, batch_limit: float | None
) -> None:
    """Without `batch_limit`, a shorter loader limits the epochs."""
    loader = TileLoader(dataset)
    module = SchedulingModule(lambda: [loader] if batch_limit else CombinedLoader([loader, range(4)], "min_size"))
    create_trainer(tmp_path, limit_train_batches=batch_limit).fit(module)
    assert module.validations == [(4, 1), (8, 2), (12, 3)]
    assert module.batches + list(loader) == list_consecutive_batches(dataset, 15)


def test_first_epoch_after_lr_find_validates(dataset: ShuffledTiles, tmp_path: Path) -> None:
    loader = TileLoader(dataset)
    module, trainer = SchedulingModule(lambda: [loader]), create_trainer(tmp_path, default_root_dir=tmp_path)
    Tuner(trainer).lr_find(module, num_training=3, early_stop_threshold=None)
    module.validations.clear()
    trainer.fit(module)
    assert len(module.validations) == 3


def test_lr_find_keeps_position_of_used_loader(dataset: ShuffledTiles, tmp_path: Path) -> None:
    loader = TileLoader(dataset)
    first_epoch = list(loader)
    module, trainer = SchedulingModule(lambda: [loader]), create_trainer(tmp_path, default_root_dir=tmp_path)
    Tuner(trainer).lr_find(module, num_training=7, early_stop_threshold=None)
    module.batches.clear()
    trainer.fit(module)
    assert first_epoch + module.batches == list_consecutive_batches(dataset, 20)


class SamplingModule(RecordingModule):
    def on_train_batch_end(self, _output: Any, _batch: Any, batch_index: int) -> None:
        if batch_index == 2:
            loader: Any = self.trainer.train_dataloader
            next(iter(loader))


def test_second_iterator_in_hook_repeats_no_batch(dataset: ShuffledTiles, tmp_path: Path) -> None:
    module = SamplingModule(partial(TileLoader, dataset))
    create_trainer(tmp_path).fit(module)
    assert module.batches == list_consecutive_batches(dataset, 15)


class EpochSamplingModule(RecordingModule):
    def on_train_epoch_start(self) -> None:
        if self.current_epoch != 1:
            loader: Any = self.trainer.train_dataloader
            next(iter(loader))


def test_sample_before_epoch_changes_no_batch(dataset: ShuffledTiles, tmp_path: Path) -> None:
    module = EpochSamplingModule(partial(TileLoader, dataset))
    create_trainer(tmp_path).fit(module)
    assert module.batches == list_consecutive_batches(dataset, 15)


def test_sample_between_epochs_of_loader_omits_no_batch(dataset: ShuffledTiles, tmp_path: Path) -> None:
    loader = TileLoader(dataset)
    loader.load_state_dict(loader.state_dict() | {"batch_index": 2})
    module = SamplingModule(lambda: loader)
    create_trainer(tmp_path, limit_train_batches=4).fit(module)
    assert module.batches == list_consecutive_batches(dataset, 14)[2:]


class PredictingModule(LightningModule):
    def predict_step(self, batch: list[str]) -> list[str]:
        return batch


@pytest.mark.parametrize("worker_count", [0, 2])
def test_predict_gets_each_batch(dataset: ShuffledTiles, tmp_path: Path, worker_count: int) -> None:
    loader = TileLoader(dataset, num_workers=worker_count)
    assert create_trainer(tmp_path).predict(PredictingModule(), loader) == list(loader)
    with pytest.raises(TypeError, match="batch_size=2"):
        TileLoader(dataset, batch_size=2)


@pytest.mark.parametrize("is_created_in_hook", [False, True])
def test_predict_starts_at_position_of_loader(dataset: ShuffledTiles, tmp_path: Path, is_created_in_hook: bool) -> None:
    def create_loader() -> TileLoader:
        loader = TileLoader(dataset)
        loader.set_epoch(7)
        return loader

    trainer: Any = create_trainer(tmp_path)
    trainer.fit(RecordingModule(create_loader))
    loader = trainer.train_dataloader if is_created_in_hook else create_loader()
    expected = list_consecutive_batches(dataset, 10)
    loader.load_state_dict(loader.state_dict() | {"epoch": 0, "batch_index": 3})
    assert trainer.predict(PredictingModule(), loader) == expected[3:5]
    loader.set_epoch(1)
    assert trainer.predict(PredictingModule(), loader) == expected[5:]


class EvaluatingModule(RecordingModule, PredictingModule):
    """Rank 0 reads a sample after each batch of an evaluation."""

    def __init__(self, dataset: ShuffledTiles) -> None:
        super().__init__(partial(TileLoader, dataset))
        self.keys: list[str] = []

    def validation_step(self, batch: list[str]) -> None:
        self.keys += batch
        loader: Any = self.trainer.test_dataloaders if self.trainer.testing else self.trainer.val_dataloaders
        if self.trainer.is_global_zero:
            next(iter(loader))

    test_step = validation_step

    def on_validation_end(self) -> None:
        Path(self.trainer.default_root_dir, f"keys-{self.global_rank}.json").write_text(json.dumps(self.keys))


@pytest.mark.parametrize("method", ["validate", "test"])
def test_sample_of_evaluation_loader_does_not_move_it(dataset: ShuffledTiles, tmp_path: Path, method: str) -> None:
    loader, module = TileLoader(dataset), EvaluatingModule(dataset)
    trainer = create_trainer(tmp_path, limit_val_batches=2, limit_test_batches=2, default_root_dir=tmp_path)
    getattr(trainer, method)(module, loader)
    assert trainer.predict(module, loader) == list_consecutive_batches(dataset, 5)


def test_sample_before_predict_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    loader = TileLoader(dataset)
    next(iter(loader))
    with pytest.raises(RuntimeError, match="batch_index=1; read samples from another loader"):
        create_trainer(tmp_path).predict(PredictingModule(), loader)


class RankReadingModule(EvaluatingModule):
    """Rank 0 reads an epoch before Lightning gets the loader."""

    def train_dataloader(self) -> DataLoader[Any]:
        loader = self.create_loader()
        loader.dataset.set_epoch(0)  # type: ignore[attr-defined]
        if self.trainer.is_global_zero:
            list(loader)
        return loader

    val_dataloader = train_dataloader


def test_ranks_in_different_epochs_validate_each_tile_and_do_not_train(
    dataset: ShuffledTiles, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    options: dict[str, Any] = {"devices": 2, "strategy": "ddp_spawn", "default_root_dir": tmp_path}
    with patch.dict(os.environ):  # Lightning sets MASTER_PORT.
        create_trainer(tmp_path, **options).validate(RankReadingModule(dataset))
    keys = [key for path in tmp_path.glob("keys-*") for key in json.loads(path.read_text())]
    assert len(keys) == len(set(keys)) == 50
    with patch.dict(os.environ), pytest.raises(ProcessRaisedException, match="TileLoaders are at different"):
        create_trainer(tmp_path, **options).fit(RankReadingModule(dataset))


def test_trainer_with_another_world_size_is_refused(
    dataset: ShuffledTiles, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RANK", "0")
    monkeypatch.setenv("WORLD_SIZE", "2")
    with pytest.raises(RuntimeError, match="between 2 ranks, but the Trainer has 1"):
        create_trainer(tmp_path).predict(PredictingModule(), TileLoader(dataset))
    whole = ShuffledTiles(dataset._client, dataset._index, batch_size=10, collate=get_keys, rank=0, world_size=1)
    assert len(create_trainer(tmp_path).predict(PredictingModule(), TileLoader(whole)) or []) == 5


class EpochSettingModule(CombinedModule):
    def on_train_epoch_start(self) -> None:
        loaders: Any = self.trainer.train_dataloader
        loaders[0].set_epoch(10 * self.current_epoch)


def test_set_epoch_after_prefetch_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    original, resumed = (EpochSettingModule(partial(combine_with_unsized_loader, dataset)) for _ in range(2))
    create_trainer(tmp_path).fit(original)
    with pytest.raises(RuntimeError, match="call set_epoch in train_dataloader"):
        create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "step=14.ckpt")
    assert resumed.batches == []


class NextEpochSettingModule(CombinedModule):
    def on_train_epoch_end(self) -> None:
        loaders: Any = self.trainer.train_dataloader
        loaders[0].set_epoch(10 * (self.current_epoch + 1))


@pytest.mark.parametrize(
    ("module_type", "batch_limit"),
    [
        (EpochSettingModule, 5),
        (EpochSettingModule, 3),
        pytest.param(
            NextEpochSettingModule, 5, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug")
        ),
    ],
)
def test_run_that_resumes_from_last_step_of_epoch_follows_set_epoch(
    dataset: ShuffledTiles, tmp_path: Path, module_type: type[CombinedModule], batch_limit: int
) -> None:
    original, resumed = (module_type(partial(list_loader, dataset)) for _ in range(2))
    create_trainer(tmp_path, 1, limit_train_batches=batch_limit).fit(original)
    trainer = create_trainer(tmp_path / "resumed", limit_train_batches=batch_limit)
    trainer.fit(resumed, ckpt_path=tmp_path / f"step={batch_limit}.ckpt")
    assert resumed.batches == original.batches[batch_limit:]


def list_loader(dataset: ShuffledTiles) -> Any:
    return [TileLoader(dataset)]


class PairModule(RecordingModule):
    def training_step(self, dataloader_iter: Any) -> torch.Tensor:
        super().training_step(next(dataloader_iter)[0])
        return super().training_step(next(dataloader_iter)[0])


def test_resumed_run_repeats_no_batch_of_dataloader_iter(dataset: ShuffledTiles, tmp_path: Path) -> None:
    create_trainer(tmp_path, 1).fit(PairModule(partial(TileLoader, dataset)))
    resumed = PairModule(partial(TileLoader, dataset))
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "step=1.ckpt")
    assert resumed.batches[:2] == list(TileLoader(dataset))[2:4]


def test_other_parameters_within_epoch_need_set_epoch(dataset: ShuffledTiles, tmp_path: Path) -> None:
    create_trainer(tmp_path, limit_train_batches=3).fit(RecordingModule(partial(TileLoader, dataset)))
    loader = TileLoader(ShuffledTiles(dataset._client, dataset._index, batch_size=5, collate=get_keys))
    resumed, path = RecordingModule(lambda: loader), tmp_path / "step=3.ckpt"
    with pytest.raises(ValueError, match=r"batch_size=10.*set_epoch"):
        create_trainer(tmp_path, limit_train_batches=3).fit(resumed, ckpt_path=path)
    loader.set_epoch(7)
    create_trainer(tmp_path, limit_train_batches=3).fit(resumed, ckpt_path=path)
    assert (loader.epoch, loader.batch_index) == (7, 6)


def test_callback_is_pickled_for_spawned_ranks(tmp_path: Path) -> None:
    trainer = pickle.loads(pickle.dumps(create_trainer(tmp_path)))
    assert "TileLoaderCallback" in [callback.state_key for callback in trainer.callbacks]


@pytest.mark.parametrize("state", [None, 3])
def test_run_without_tile_loader_resumes(tmp_path: Path, state: object) -> None:
    loader = DataLoader(torch.utils.data.TensorDataset(torch.ones(2)))
    vars(loader).update(state_dict=lambda: state, load_state_dict=lambda _state: None)
    create_trainer(tmp_path).fit(RecordingModule(lambda: loader))
    resumed = RecordingModule(lambda: loader)
    create_trainer(tmp_path / "resumed").fit(resumed, ckpt_path=tmp_path / "step=2.ckpt")
    assert len(resumed.batches) == 4


@pytest.mark.parametrize("version", ["1.9.4", "2.99.0"])
def test_unsupported_version_refuses_only_tile_loaders(
    dataset: ShuffledTiles, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: str
) -> None:
    monkeypatch.setattr("pytorch_lightning.__version__", version)
    with pytest.raises(RuntimeError, match=f"pytorch_lightning {version}; run: pip install 'pytorch-lightning>="):
        create_trainer(tmp_path).fit(RecordingModule(partial(TileLoader, dataset)))
    module = RecordingModule(partial(DataLoader, dataset, batch_size=None))
    create_trainer(tmp_path).fit(module)
    assert len(module.batches) == 15


def test_trainer_without_tile_loader_keeps_callbacks_and_checkpoint(tmp_path: Path) -> None:
    trainer: Any = create_trainer(tmp_path)
    callbacks = list(trainer.callbacks)
    trainer.fit(RecordingModule(partial(DataLoader, UnsizedDataset(2))))
    assert trainer.callbacks == callbacks
    checkpoint_text = repr(torch.load(tmp_path / "step=2.ckpt")).replace(str(tmp_path), "")
    assert "stripeseal" not in checkpoint_text
    assert "TileLoader" not in checkpoint_text


def create_trainer_without_entry_points(directory: Path, **options: Any) -> Trainer:
    trainer: Any = create_trainer(directory, **options)
    trainer.callbacks = [callback for callback in trainer.callbacks if callback.state_key != "TileLoaderCallback"]
    return cast(Trainer, trainer)


def test_package_without_entry_points_trains_but_refuses_to_resume(dataset: ShuffledTiles, tmp_path: Path) -> None:
    original, resumed = (RecordingModule(partial(TileLoader, dataset)) for _ in range(2))
    create_trainer_without_entry_points(tmp_path, limit_train_batches=3).fit(original)
    assert original.batches == list_consecutive_batches(dataset, 9)
    with pytest.raises(RuntimeError, match="install the stripeseal package"):
        create_trainer_without_entry_points(tmp_path / "refused").fit(resumed, ckpt_path=tmp_path / "step=3.ckpt")
    create_trainer(tmp_path / "resumed", limit_train_batches=3).fit(resumed, ckpt_path=tmp_path / "step=3.ckpt")
    assert resumed.batches == original.batches[3:]


def test_overfit_batches_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    with pytest.raises(RuntimeError, match=r"overfit_batches=2 .* train with DataLoader"):
        create_trainer(tmp_path, overfit_batches=2).fit(RecordingModule(partial(TileLoader, dataset)))
    module = RecordingModule(partial(DataLoader, dataset, batch_size=None))
    create_trainer(tmp_path, overfit_batches=2).fit(module)
    assert module.batches == 3 * list_consecutive_batches(dataset, 2)


class ThreadedWrapper:
    def __init__(self, loader: TileLoader) -> None:
        self.loaders = [loader]

    def __iter__(self) -> Iterator[Any]:
        with ThreadPoolExecutor(1) as pool:
            batches = pool.submit(list, self.loaders[0]).result()
        return iter(batches)


def test_loader_that_a_wrapper_reads_in_another_thread_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    wrapper: Any = ThreadedWrapper(TileLoader(dataset))
    with pytest.raises(RuntimeError, match="another iterable wraps"):
        create_trainer(tmp_path).fit(RecordingModule(lambda: wrapper))


def test_wrapped_loader_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    wrapper: Any = map(sorted, TileLoader(dataset))
    with pytest.raises(RuntimeError, match="give Lightning the TileLoader itself"):
        create_trainer(tmp_path).fit(RecordingModule(lambda: wrapper))


def test_sample_before_fit_is_refused_until_position_is_confirmed(dataset: ShuffledTiles, tmp_path: Path) -> None:
    loader = TileLoader(dataset)
    sample, module = next(iter(loader)), RecordingModule(lambda: loader)
    with pytest.raises(RuntimeError, match="batch_index=1; read samples from another loader"):
        create_trainer(tmp_path).fit(module)
    loader.load_state_dict(loader.state_dict())
    create_trainer(tmp_path).fit(module)
    assert [sample, *module.batches] == list_consecutive_batches(dataset, 15)


def test_loader_that_is_listed_twice_is_refused(dataset: ShuffledTiles, tmp_path: Path) -> None:
    loaders: Any = [TileLoader(dataset)] * 2
    with pytest.raises(RuntimeError, match="list the loader once"):
        create_trainer(tmp_path).fit(CombinedModule(lambda: loaders))


def test_checkpoint_without_loader_state_needs_set_epoch(dataset: ShuffledTiles, tmp_path: Path) -> None:
    create_trainer(tmp_path).fit(RecordingModule(partial(DataLoader, dataset, batch_size=None)))
    loader = TileLoader(dataset)
    module = RecordingModule(lambda: loader)
    with pytest.raises(ValueError, match="set_epoch first"):
        create_trainer(tmp_path / "refused").fit(module, ckpt_path=tmp_path / "step=5.ckpt")
    loader.set_epoch(1)
    create_trainer(tmp_path / "resumed").fit(module, ckpt_path=tmp_path / "step=5.ckpt")
    assert module.batches == list_consecutive_batches(dataset, 15)[5:]


def test_checkpoint_of_version_2_1_resumes(dataset: ShuffledTiles, tmp_path: Path) -> None:
    original, resumed = (RecordingModule(partial(TileLoader, dataset)) for _ in range(2))
    create_trainer(tmp_path, limit_train_batches=3).fit(original)
    checkpoint = torch.load(tmp_path / "step=3.ckpt")
    del checkpoint["stripeseal_loaders"]
    torch.save(checkpoint, tmp_path / "old.ckpt")
    create_trainer(tmp_path / "resumed", limit_train_batches=3).fit(resumed, ckpt_path=tmp_path / "old.ckpt")
    assert resumed.batches == original.batches[3:]


class RankModule(RecordingModule):
    def on_train_end(self) -> None:
        Path(self.trainer.default_root_dir, f"rank-{self.global_rank}.json").write_text(json.dumps(self.batches))


def test_ddp_ranks_resume_within_epoch(dataset: ShuffledTiles, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")

    def run_ranks(checkpoint_path: Path | None) -> list[list[list[str]]]:
        options = {"devices": 2, "strategy": "ddp_spawn", "limit_train_batches": 2, "default_root_dir": tmp_path}
        with patch.dict(os.environ):  # Lightning sets MASTER_PORT.
            module = RankModule(partial(TileLoader, dataset))
            create_trainer(tmp_path, 1, **options).fit(module, ckpt_path=checkpoint_path)
        return [json.loads((tmp_path / f"rank-{rank}.json").read_text()) for rank in range(2)]

    ranks = run_ranks(None)
    # Each rank has 3 batches in an epoch of the loader.
    assert len({key for batches in ranks for batch in batches[:3] for key in batch}) == 50
    assert len({key for batches in ranks for batch in batches[3:] for key in batch}) == 50
    assert run_ranks(tmp_path / "step=1.ckpt") == [batches[1:] for batches in ranks]
