"""Adds each call's receipt to an account's selections."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial
from typing import NamedTuple

from ._bytes import Reader
from ._errors import TidewaterError, bad_proof
from ._genesis import Genesis
from ._json import Value
from ._link import Link
from ._nodes import Nodes
from ._receipt import Entry, Receipt, open_receipt
from ._select import Rota
from ._selection import Selection
from ._unit import Transaction, read_transaction, verify_call

_AT_ONCE = 16


class AccountPage(NamedTuple):
    """One account's calls in a part of the feed, with their receipts. Save `next`, and resume there."""

    calls: list[tuple[Receipt, Transaction]]
    next: int


def open_found(genesis: Genesis, found: Value, id: bytes) -> tuple[Receipt, Transaction]:
    receipt = open_receipt(genesis, found["receipt"])
    if receipt.entry.id != id:
        raise bad_proof("it is the receipt of another call")
    if found["call"].raw is not None:
        return receipt, verify_call(genesis, found["call"].any_hex(), receipt.entry)
    reader = Reader(found["transaction"].any_hex())
    unit = read_transaction(genesis, reader)
    reader.finish()
    if (unit.id, unit.ref) != (receipt.entry.id, receipt.entry.ref):
        raise bad_proof(f"the transaction is not the one at position {receipt.entry.position}")
    return receipt, unit.calls[0]


async def _find(nodes: Nodes, link: Link, entry: Entry) -> tuple[Receipt, Transaction]:
    try:
        answer = await link.doors.get(f"v1/positions/{entry.position}")
    except TidewaterError as error:
        raise error if error.code == "pruned" else TidewaterError("unreachable", str(error)) from None
    return await nodes.verified(link, partial(open_found, nodes.genesis, answer, entry.id))


async def _find_all(nodes: Nodes, entries: list[Entry], link: Link) -> list[tuple[Receipt, Transaction]]:
    tasks = [asyncio.create_task(_find(nodes, link, entry)) for entry in entries]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def with_receipts(nodes: Nodes, selections: AsyncGenerator[Selection, None]) -> AsyncGenerator[AccountPage, None]:
    followers = Rota(nodes)
    async with aclosing(selections):
        async for selection in selections:
            entries = [entry for entry, _ in selection.calls]
            for first in range(0, len(entries) or 1, _AT_ONCE):
                end = first + _AT_ONCE
                calls = await followers.ask(partial(_find_all, nodes, entries[first:end]))
                yield AccountPage(calls, entries[end].position if end < len(entries) else selection.next)
