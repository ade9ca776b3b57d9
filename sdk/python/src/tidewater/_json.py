"""Checks untrusted JSON. It refuses input on which JSON libraries differ, so that no other program can read an
unchecked value from the same text."""

import json
import re
from collections.abc import Collection
from typing import NoReturn

from ._errors import TidewaterError, malformed

_MAX_DEPTH = 10_000
_PIECE_DEPTH = 100
_TOKEN = re.compile(r'"(?:[^"\\]++|\\.)*+"?|[^"\[\]{}]+|.', re.DOTALL)


class Value:
    """A part of a document, with its name for errors."""

    def __init__(self, raw: object, name: str) -> None:
        self.raw, self._name = raw, name

    def refuse(self, wanted: str) -> NoReturn:
        raise malformed(f"{self._name} must be {wanted}")

    def _fields(self) -> dict[str, object]:
        return self.raw if isinstance(self.raw, dict) else self.refuse("an object")

    def get(self, key: str, default: object) -> "Value":
        raw = self._fields().get(key)
        return Value(default if raw is None else raw, key)

    def __getitem__(self, key: str) -> "Value":
        return self.get(key, None)

    def only(self, known: Collection[str]) -> "Value":
        for key in self._fields():
            if key not in known:
                raise malformed(f'{self._name} has the unknown field "{key}"')
        return self

    def versioned(self) -> "Value":
        if (version := self["version"].whole()) != 1:
            raise TidewaterError("unsupported_version", f"{self._name} has version {version}, and this package reads version 1")
        return self

    def items(self, most: int) -> list["Value"]:
        if not isinstance(self.raw, list) or len(self.raw) > most:
            self.refuse(f"a list of at most {most}")
        return [Value(raw, f"{self._name}[{index}]") for index, raw in enumerate(self.raw)]

    def text(self) -> str:
        return self.raw if isinstance(self.raw, str) else self.refuse("a string")

    def whole(self, low: int = 0, high: int = 2**53 - 1) -> int:
        return self.raw if type(self.raw) is int and low <= self.raw <= high else self.refuse(f"a whole number from {low} to {high}")

    def hex(self, size: int = 32) -> bytes:
        digits = self.text()
        return bytes.fromhex(digits) if len(digits) == 2 * size and re.fullmatch("[0-9a-fA-F]*", digits) else self.refuse(f"{size} bytes in hex")

    def any_hex(self) -> bytes:
        return self.hex(len(self.text()) // 2)

    def hashes(self, most: int) -> list[bytes]:
        return [item.hex() for item in self.items(most)]

    def stamp(self) -> int:
        digits = self.text()
        return int(digits) if re.fullmatch("0|[1-9][0-9]{0,18}", digits) else self.refuse("a string of up to 19 digits, with no leading zero")


def parse(text: str | bytes, name: str, max_bytes: int = 1 << 20) -> Value:
    try:
        data = text.encode() if isinstance(text, str) else text
        if len(data) > max_bytes:
            raise ValueError(f"it has over {max_bytes} bytes")
        return Value(_load(_flatten(data.decode("utf-8-sig"))), name)
    except ValueError as error:
        raise malformed(f"{name} must be JSON ({error})") from None


def _flatten(text: str) -> str:
    """Removes the parts that are nested too deep for Python's stack, after checking each separately. The client reads
    no field that deep."""
    pieces: list[list[str]] = [[]]
    depth = 0
    for token in _TOKEN.findall(text):
        if token in ("[", "{"):
            depth += 1
            if depth > _MAX_DEPTH:
                raise ValueError(f"it is nested over {_MAX_DEPTH} deep")
            if depth % _PIECE_DEPTH == 0:
                pieces.append([])
        pieces[-1].append(token)
        if token in ("]", "}"):
            if depth == 0:
                break
            if depth % _PIECE_DEPTH == 0:
                _load("".join(pieces.pop()))
                pieces[-1].append("[]")
            depth -= 1
    return "".join(pieces[0])


def _load(text: str) -> object:
    return json.loads(text, object_pairs_hook=_object, parse_int=_integer, parse_constant=int)  # int refuses NaN and Infinity


def _integer(digits: str) -> float:
    return int(digits) if digits.isdigit() and len(digits) <= 20 else float(digits)


def _object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    fields: dict[str, object] = {}
    for key, value in pairs:
        if key in fields or not key.isascii() or key != key.lower():
            raise ValueError(f"the key {key[:40]!r} is repeated, or not lower-case ASCII")
        fields[key] = value
    return fields
