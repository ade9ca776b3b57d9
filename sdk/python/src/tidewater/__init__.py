"""Sends calls to a Tidewater network, and verifies their outcomes and the feed against the genesis file alone."""

from ._account import AccountPage
from ._bundle import Call
from ._certificate import Certificate
from ._client import Client
from ._errors import NotSentError, TidewaterError, UnknownOutcomeError
from ._genesis import Genesis
from ._grant import Wallet, sign_grant, sign_revocation
from ._keys import Key
from ._never import NeverError, NeverProof, verify_never
from ._page import Delay, Page
from ._receipt import Entry, Receipt, verify_receipt
from ._selection import Selection
from ._stream import Stream, Ticket
from ._unit import Transaction

__all__ = [
    "AccountPage",
    "Call",
    "Certificate",
    "Client",
    "Delay",
    "Entry",
    "Genesis",
    "Key",
    "NeverError",
    "NeverProof",
    "NotSentError",
    "Page",
    "Receipt",
    "Selection",
    "Stream",
    "Ticket",
    "TidewaterError",
    "Transaction",
    "UnknownOutcomeError",
    "Wallet",
    "sign_grant",
    "sign_revocation",
    "verify_never",
    "verify_receipt",
]
