"""A test is collected twice, and its parameters may come from what differs inside a simulation, such as a variable."""

import dataclasses
import enum
import hashlib
import pickle
import time
from contextlib import suppress
from datetime import date
from types import SimpleNamespace

import pytest

#: All that enters a simulation must fit into one argument.
MAX_CARRIED_BYTES = 8 << 10
MAX_DEPTH = 8
#: A date or a number is taken to come from the clock if it is this near to it.
NEAR_DAYS = 400

#: By each parameter's name: its digest, the same without what comes from the clock, and its pickled value if it has a short one.
Parameters = dict[str, tuple[str, str, bytes | None]]


def pack(item: pytest.Item) -> Parameters:
    return {name: (*_digests(value), _pickled(value)) for name, value in _values(item).items()}


def adopt(item: pytest.Item, outside: Parameters) -> None:
    """Gives the test the values that it has `outside`, or fails it. Where they agree but for the clock, it keeps its own objects."""
    values = _values(item)
    for name, (digest, timeless, pickled) in outside.items():
        own_digest, own_timeless = _digests(values[name]) if name in values else ("", "")
        if own_digest == digest or own_timeless == timeless:
            continue
        both_read_clock = digest != timeless and own_digest != own_timeless
        if pickled is None or both_read_clock:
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


def _digests(value: object) -> tuple[str, str]:
    whole, timeless = (_describe(value, (), is_timeless).encode(errors="backslashreplace") for is_timeless in (False, True))
    return hashlib.sha256(whole).hexdigest(), hashlib.sha256(timeless).hexdigest()


def _is_from_clock(value: object) -> bool:
    """Whether it looks like a date of these days, or like their time since 1970 in any usual unit."""
    today = date.today()
    if isinstance(value, date):
        return abs(value.toordinal() - today.toordinal()) <= NEAR_DAYS
    if isinstance(value, str):
        return value.startswith(tuple(f"{today.year + years}-" for years in (-1, 0, 1)))
    now_s, near_s = time.time(), NEAR_DAYS * 86400
    return isinstance(value, (int, float)) and any((now_s - near_s) * unit < value < (now_s + near_s) * unit for unit in (1, 1e3, 1e6, 1e9))


def _describe(value: object, holders: tuple[int, ...], is_timeless: bool) -> str:
    """Returns a text that depends on no address and on no order of a set."""
    kind, within = type(value).__qualname__, (*holders, id(value))
    if id(value) in holders or len(holders) == MAX_DEPTH or is_timeless and _is_from_clock(value):
        return kind
    if isinstance(value, dict):
        return kind + "".join(f"({_describe(key, within, is_timeless)}:{_describe(entry, within, is_timeless)})" for key, entry in value.items())
    if isinstance(value, (list, tuple, set, frozenset)):
        parts = [f"({_describe(entry, within, is_timeless)})" for entry in value]
        return kind + "".join(parts if isinstance(value, (list, tuple)) else sorted(parts))
    if isinstance(value, int) and not isinstance(value, enum.Enum):
        return kind + hex(value)
    if isinstance(value, type) or callable(value) and hasattr(value, "__qualname__"):
        return f"{getattr(value, '__module__', '')}.{getattr(value, '__qualname__', '')}"
    is_record = dataclasses.is_dataclass(value) or isinstance(value, SimpleNamespace) or type(value).__repr__ is object.__repr__
    if is_record and hasattr(value, "__dict__"):
        return kind + _describe(vars(value), within, is_timeless)
    with suppress(Exception):
        text = repr(value)
        if isinstance(value, (str, bytes, enum.Enum)) or not (text.startswith("<") or " at 0x" in text):
            return text
    return kind
