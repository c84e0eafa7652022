"""A test is collected twice, and its parameters may come from what differs inside a simulation, such as a variable.

A parameter has its outside value, but for the parts that come from the clock. Those are the parts that differ between two
*controls*: simulations that only collect the tests, and are alike but for their clocks. A part that also differs between two
more, which are alike but for the variables that the first looked for in vain, has no right value inside.
"""

import copy
import dataclasses
import enum
import hashlib
import pickle
from collections.abc import Iterable
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

import pytest

#: All that enters a simulation must fit into one argument.
MAX_CARRIED_BYTES = 8 << 10
MAX_DEPTH = 8

#: A value's description, or for one with parts its type's name and their outlines.
Outline = str | list[Any]
#: The way to a part of a value, by its place at each level.
Way = tuple[int, ...]
#: By each parameter's name: the ways to its parts from the clock, its digest without those, and its pickled value if it has a short one.
Parameters = dict[str, tuple[list[Way], str, bytes | None]]


def outlines(item: pytest.Item) -> dict[str, Outline]:
    return {name: _outline(value) for name, value in _values(item).items()}


def pack(item: pytest.Item, controls: list[dict[str, Outline]] | None) -> Parameters:
    """`controls` has the test's outlines in those four. Without them no value can be carried, since any may hold the real date."""
    packed: Parameters = {}
    for name, value in _values(item).items():
        first, later, hidden, shown = (control.get(name, "") for control in controls or [{}] * 4)
        ways, from_variables = _differences(first, later), _differences(hidden, shown)
        is_mixed = any(one[: len(other)] == other[: len(one)] for one in ways for other in from_variables)
        ways, pickled = [] if is_mixed else ways, None
        with suppress(Exception):
            pickled = pickle.dumps(_graft(value, None, ways)) if controls and not is_mixed else None
        packed[name] = (ways, _digest(value, ways), pickled if pickled and len(pickled) <= MAX_CARRIED_BYTES else None)
    return packed


def adopt(item: pytest.Item, outside: Parameters) -> None:
    """Gives the test the values that it has `outside`, or fails it. Where they agree but for the clock, it keeps its own objects."""
    values = _values(item)
    for name, (ways, digest, pickled) in outside.items():
        if name in values and _digest(values[name], ways) == digest:
            continue
        with suppress(LookupError):
            if pickled is not None:
                values[name] = _graft(pickle.loads(pickled), [values[name]] if ways else None, ways)
                continue
        pytest.fail(f"the parameter `{name}` has another value inside the simulation, and its own can't be carried in", pytrace=False)


def _values(item: pytest.Item) -> dict[str, object]:
    values: dict[str, object] = getattr(getattr(item, "callspec", None), "params", {})
    return values


def _parts(value: object) -> list[object] | None:
    """Returns the parts of a value that `_with_parts` can rebuild. Those of a mapping are its keys and values in turn."""
    if isinstance(value, dict):
        return [part for pair in value.items() for part in pair]
    if isinstance(value, (list, tuple)):
        return list(value)
    is_record = dataclasses.is_dataclass(value) or isinstance(value, SimpleNamespace) or type(value).__repr__ is object.__repr__
    return _parts(vars(value)) if is_record and hasattr(value, "__dict__") and not _is_named(value) else None


def _with_parts(value: Any, parts: list[Any]) -> object:
    if isinstance(value, tuple):
        return value._make(parts) if hasattr(value, "_make") else type(value)(parts)
    rebuilt = copy.copy(value)
    if isinstance(value, list):
        rebuilt[:] = parts
    else:
        entries = rebuilt if isinstance(value, dict) else vars(rebuilt)
        entries.clear()
        entries.update(zip(parts[::2], parts[1::2], strict=True))
    return rebuilt


def _below(ways: Iterable[Way], place: int) -> list[Way]:
    return [way[1:] for way in ways if way[:1] == (place,)]


def _graft(value: object, donor: list[object] | None, ways: list[Way]) -> object:
    """Returns `value` with the parts at `ways` taken from the one value in `donor`, or else blank. Raises `LookupError` if either lacks one."""
    if not ways:
        return value
    if () in ways:
        return donor[0] if donor else None
    parts, given = _parts(value) or [], donor and _parts(donor[0])
    if donor and len(given or []) != len(parts):
        raise LookupError
    for place in sorted({way[0] for way in ways}):
        parts[place] = _graft(parts[place], [given[place]] if given else None, _below(ways, place))
    return _with_parts(value, parts)


def _differences(first: Outline, second: Outline) -> list[Way]:
    if first == second:
        return []
    if isinstance(first, str) or isinstance(second, str) or (first[0], len(first)) != (second[0], len(second)):
        return [()]
    return [(place, *way) for place, pair in enumerate(zip(first[1:], second[1:], strict=True)) for way in _differences(*pair)]


def _digest(value: object, left_out: list[Way]) -> str:
    def without(outline: Outline, ways: list[Way]) -> Outline:
        if () in ways:
            return ""
        if not ways or isinstance(outline, str):
            return outline
        return [outline[0], *(without(part, _below(ways, place)) for place, part in enumerate(outline[1:]))]

    return hashlib.sha256(ascii(without(_outline(value), left_out)).encode()).hexdigest()


def _is_named(value: object) -> bool:
    return isinstance(value, type) or callable(value) and hasattr(value, "__qualname__")


def _outline(value: object, holders: tuple[int, ...] = ()) -> Outline:
    """Returns an outline that depends on no address and on no order of a set."""
    kind, within = type(value).__qualname__, (*holders, id(value))
    if id(value) in holders or len(holders) == MAX_DEPTH:
        return kind
    if (parts := _parts(value)) is not None:
        return [kind, *(_outline(part, within) for part in parts)]
    if isinstance(value, (set, frozenset)):
        return kind + "".join(sorted(ascii(_outline(member, within)) for member in value))
    if isinstance(value, int) and not isinstance(value, enum.Enum):
        return kind + hex(value)
    if _is_named(value):
        return f"{getattr(value, '__module__', '')}.{getattr(value, '__qualname__', '')}"
    with suppress(Exception):
        text = repr(value)
        if isinstance(value, (str, bytes, enum.Enum)) or not (text.startswith("<") or " at 0x" in text):
            return text
    return kind
