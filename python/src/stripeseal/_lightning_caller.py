"""Finds the Lightning Trainer that reads from a loader. Lightning passes a loader no reference to it."""

import inspect
from dataclasses import dataclass
from typing import Any

# Lightning is distributed under two package names, each with its own classes.
_PACKAGES = "lightning.pytorch", "pytorch_lightning"


@dataclass(frozen=True)
class LightningCaller:
    package: str
    trainer: Any
    # Whether a loop of the Trainer fetches the batch. Otherwise a hook of the user does.
    is_loop: bool
    is_tuner: bool


def find_lightning_caller() -> LightningCaller | None:
    """Search the call stack for methods of Lightning's public classes, up to the innermost Trainer."""
    class_names: set[str] = set()
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        module_name = str(frame.f_globals.get("__name__"))
        if package := next((name for name in _PACKAGES if module_name.startswith(f"{name}.")), None):
            class_names.add(frame.f_code.co_qualname.partition(".")[0])
            if "Trainer" in class_names:
                is_tuner = not class_names.isdisjoint({"LearningRateFinder", "BatchSizeFinder"})
                return LightningCaller(package, frame.f_locals["self"], "CombinedLoader" in class_names, is_tuner)
    return None
