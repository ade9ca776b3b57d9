"""Reads an account's selections, and gets each call's receipt from one follower at a time."""

from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from ._bytes import Reader
from ._errors import TidewaterError, bad_proof
from ._genesis import Genesis
from ._json import Value
from ._link import Link
from ._nodes import Nodes
from ._receipt import Receipt, open_receipt
from ._rota import Rota
from ._select import select
from ._selection import Selector
from ._unit import Transaction, read_transaction, verify_call

_MAX_CALLS = 64
_TIMEOUT_S = 15  # a follower answers within 10 s, even if the account is idle


class AccountPage(NamedTuple):
    """One account's calls in a part of the feed. Each is proven."""

    calls: list[tuple[Receipt, Transaction]]
    next: int
    """The position at which to go on."""


def _open_found(genesis: Genesis, found: Value) -> tuple[Receipt, Transaction]:
    receipt = open_receipt(genesis, found["receipt"])
    if found["call"].raw is not None:
        return receipt, verify_call(genesis, found["call"].any_hex(), receipt.entry)
    reader = Reader(found["transaction"].any_hex())
    unit = read_transaction(genesis, reader)
    reader.finish()
    if (unit.id, unit.ref) != (receipt.entry.id, receipt.entry.ref):
        raise bad_proof(f"the transaction is not the one at position {receipt.entry.position}")
    return receipt, unit.calls[0]


def open_account_page(genesis: Genesis, answer: Value, account: bytes, start: int) -> AccountPage:
    page = AccountPage([_open_found(genesis, found) for found in answer["calls"].items(_MAX_CALLS)], answer["next"].whole(0, 2**63))
    for receipt, call in page.calls:
        if call.account != account or receipt.entry.position < start:
            raise bad_proof(f"the call at position {receipt.entry.position} is another account's, or out of order")
        start = receipt.entry.position + 1
    if page.next < start:
        raise bad_proof("the page ends too early")
    return page


async def _fetch(nodes: Nodes, account: bytes, start: int, link: Link) -> AccountPage:
    answer = await link.doors.get("v1/calls", {"account": account.hex(), "from": str(start)}, _TIMEOUT_S)
    page = await nodes.verified(link, partial(open_account_page, nodes.genesis, answer, account, start))
    for receipt, _ in page.calls:
        await nodes.seams.anchor(link, receipt.certificate)
    return page


async def _fetch_calls(nodes: Nodes, account: bytes, positions: list[int], link: Link) -> list[tuple[Receipt, Transaction]]:
    """Returns the first few of an account's calls at these positions, with their receipts."""
    page = await _fetch(nodes, account, positions[0], link)
    agreeing = takewhile(lambda pair: pair[0][0].entry.position == pair[1], zip(page.calls, positions, strict=False))
    if calls := [found for found, _ in agreeing]:
        return calls
    if page.next > positions[0]:
        raise bad_proof(f"the follower leaves out the call at position {positions[0]}")
    raise TidewaterError("behind", f"the follower has yet to reach position {positions[0]}")


async def follow_account(nodes: Nodes, account: bytes, start: int) -> AsyncGenerator[AccountPage, None]:
    followers = Rota(nodes)
    async with aclosing(select(nodes, Selector(account, None), start)) as selections:
        async for selection in selections:
            wanted = [entry.position for entry, _ in selection.calls]
            if not wanted:
                yield AccountPage([], selection.next)
            while wanted:
                calls = await followers.ask(partial(_fetch_calls, nodes, account, wanted))
                del wanted[: len(calls)]
                yield AccountPage(calls, wanted[0] if wanted else selection.next)
