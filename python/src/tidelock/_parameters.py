"""A test is collected twice, and its parameters may come from what differs inside a simulation, such as a variable."""

import dataclasses
import enum
import hashlib
import pickle
from contextlib import suppress
from types import SimpleNamespace

import pytest

#: All that enters a simulation must fit into one argument.
MAX_CARRIED_BYTES = 8 << 10
MAX_DEPTH = 8

#: The digest of each parameter by its name, and its pickled value if it has a short one.
Parameters = dict[str, tuple[str, bytes | None]]


def pack(item: pytest.Item) -> Parameters:
    return {name: (_digest(value), _pickled(value)) for name, value in _values(item).items()}


def adopt(item: pytest.Item, outside: Parameters) -> None:
    """Gives the test the values that it has `outside`, or fails it. Where they agree, it keeps its own objects."""
    values = _values(item)
    for name, (digest, pickled) in outside.items():
        if name in values and _digest(values[name]) == digest:
            continue
        if pickled is None:
            pytest.fail(f"the parameter `{name}` has another value inside the simulation, and its own can't be carried in", pytrace=False)
        values[name] = pickle.loads(pickled)


def _values(item: pytest.Item) -> dict[str, object]:
    values: dict[str, object] = getattr(getattr(item, "callspec", None), "params", {})
    return values


def _pickled(value: object) -> bytes | None:
    with suppress(Exception):
        pickled = pickle.dumps(value)
        return pickled if len(pickled) <= MAX_CARRIED_BYTES else None
    return None


def _digest(value: object) -> str:
    return hashlib.sha256(_describe(value, ()).encode(errors="backslashreplace")).hexdigest()


def _describe(value: object, holders: tuple[int, ...]) -> str:
    """Returns a text that depends on no address and on no order of a set."""
    kind, within = type(value).__qualname__, (*holders, id(value))
    if id(value) in holders or len(holders) == MAX_DEPTH:
        return kind
    if isinstance(value, dict):
        return kind + "".join(f"({_describe(key, within)}:{_describe(entry, within)})" for key, entry in value.items())
    if isinstance(value, (list, tuple, set, frozenset)):
        parts = [f"({_describe(entry, within)})" for entry in value]
        return kind + "".join(parts if isinstance(value, (list, tuple)) else sorted(parts))
    if isinstance(value, int) and not isinstance(value, enum.Enum):
        return kind + hex(value)
    if isinstance(value, type) or callable(value) and hasattr(value, "__qualname__"):
        return f"{getattr(value, '__module__', '')}.{getattr(value, '__qualname__', '')}"
    is_record = dataclasses.is_dataclass(value) or isinstance(value, SimpleNamespace) or type(value).__repr__ is object.__repr__
    if is_record and hasattr(value, "__dict__"):
        return kind + _describe(vars(value), within)
    with suppress(Exception):
        text = repr(value)
        if isinstance(value, (str, bytes, enum.Enum)) or not (text.startswith("<") or " at 0x" in text):
            return text
    return kind
