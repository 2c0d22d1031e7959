"""The supported versions of the optional libraries whose internals this package uses.

pyproject.toml has the same bounds, but pip enforces them only for the extras that the user has named.
"""

import re
from functools import cache
from importlib import import_module

# The first supported version of each module, and the first that is not supported.
VERSION_BOUNDS = {
    "dask": ("2025.1", "2027"),
    "distributed": ("2025.1", "2027"),
    "lightning.pytorch": ("2.5.5", "2.7"),
    "pytorch_lightning": ("2.5.5", "2.7"),
    "torch": ("2.6", "2.14"),
    "zarr": ("3.1.3", "3.5"),
}


@cache
def _parse_version(version: str) -> tuple[int, ...]:
    """A prerelease, such as 2.7.0rc1, counts as its release."""
    return tuple(map(int, re.findall(r"\d+", version)[:3]))


def is_version_supported(module_name: str) -> bool:
    first, end = map(_parse_version, VERSION_BOUNDS[module_name])
    return first <= _parse_version(str(import_module(module_name).__version__)) < end


def format_requirement(module_name: str) -> str:
    first, end = VERSION_BOUNDS[module_name]
    return f"{module_name.partition('.')[0].replace('_', '-')}>={first},<{end}"


def check_version(module_name: str) -> None:
    if not is_version_supported(module_name):
        raise RuntimeError(
            f"stripeseal does not support {module_name} {import_module(module_name).__version__}; "
            f"run: pip install '{format_requirement(module_name)}'"
        )
