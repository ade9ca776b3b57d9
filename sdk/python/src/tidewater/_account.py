"""Reads the feed filtered by account, from one follower at a time."""

import asyncio
from collections.abc import AsyncGenerator
from functools import partial
from typing import NamedTuple

from ._bytes import Reader
from ._errors import TidewaterError, bad_proof
from ._genesis import Genesis
from ._json import Value
from ._nodes import Nodes
from ._receipt import Receipt, open_receipt
from ._unit import Transaction, read_transaction, verify_call

_MAX_CALLS = 64
_TIMEOUT_S = 15  # a follower answers within 10 s, even if the account is idle
_IDLE_PAUSE_S, _ROUND_PAUSE_S = 0.1, 1
_LASTING = ("pruned", "not_found", "bad_proof", "bad_signature")  # asking the same node again would not help


class AccountPage(NamedTuple):
    """One account's calls in a part of the feed. Each is proven. Nothing proves that the follower left none out."""

    calls: list[tuple[Receipt, Transaction]]
    next: int
    """The position at which to go on, on the follower's word."""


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


async def follow_account(nodes: Nodes, account: bytes, start: int) -> AsyncGenerator[AccountPage, None]:
    node = useless = 0
    while True:
        nodes.check_open()
        link = nodes.links[node]
        try:
            answer = await link.doors.get("v1/calls", {"account": account.hex(), "from": str(start)}, _TIMEOUT_S)
            page = await nodes.verified(link, partial(open_account_page, nodes.genesis, answer, account, start))
        except TidewaterError as error:
            node, useless = (node + 1) % len(nodes.links), useless + 1 if error.code in _LASTING else 0
            if useless == len(nodes.links):
                raise
            await asyncio.sleep(0 if node else _ROUND_PAUSE_S)
            continue
        moved, start, useless = page.next > start, page.next, 0
        if moved:
            yield page
        else:
            await asyncio.sleep(_IDLE_PAUSE_S)
