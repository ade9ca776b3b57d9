"""The notation of docs/wire-format.md."""

from collections.abc import Callable
from hashlib import sha256
from typing import TypeVar

from ._errors import malformed

T = TypeVar("T")

STAMPS_PER_MS = 10_000


def tag(name: str) -> bytes:
    return f"tidewater1:{name}".encode().ljust(16, b"\0")


def digest(*parts: bytes) -> bytes:
    return sha256(b"".join(parts)).digest()


def counted(text: str) -> bytes:
    data = text.encode(errors="replace")
    return len(data).to_bytes(4) + data


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    def peek(self, size: int) -> bytes:
        part = self._data[self._at : self._at + size]
        if len(part) < size:
            raise malformed("the bytes are cut short")
        return part

    def take(self, size: int) -> bytes:
        part = self.peek(size)
        self._at += size
        return part

    def rest(self) -> bytes:
        return self.take(len(self._data) - self._at)

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size))

    def items(self, read: Callable[[], T], count_size: int = 4) -> list[T]:
        return [read() for _ in range(self.number(count_size))]

    def hashes(self) -> list[bytes]:
        return self.items(lambda: self.take(32))

    def finish(self) -> None:
        if self.rest():
            raise malformed("bytes follow the last field")
