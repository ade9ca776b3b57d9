from collections.abc import Sequence

# The codes of docs/errors.md, by number.
CODES = (
    "unknown", "malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature", "expired", "expiry_too_far", "busy",
    "rate_limited", "behind", "not_found", "pruned", "not_held", "limit", "timeout", "internal", "not_enabled",
    "no_pass", "over_pass", "over_issuer",
)  # fmt: skip
# The limits of a network with issuers.
OF_PASSES = {
    "no_pass": "the account has shown no valid pass, and the free part is used up; GET /v1/issuers says where to get one",
    "over_pass": "the account is over the calls or bytes of its pass; its issuer can give a larger one: see GET /v1/issuers",
    "over_issuer": "the passes of this issuer are over their total; the operators can raise it: see GET /v1/issuers",
}
SHEDDING = ("busy", "rate_limited", *OF_PASSES)  # too much was sent, by this sender or by all


def code_of(number: int) -> str:
    return CODES[number if number < len(CODES) else 0]


class TidewaterError(Exception):
    """`code` is one of docs/errors.md, or bad_proof, unknown_committee, unreachable, full or closed."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code, self.message = code, message

    def __reduce__(self) -> tuple[object, ...]:
        """Lets it cross to another process. The default would give `args` to `__init__`, which takes others."""
        return Exception.__new__, (type(self), *self.args), self.__dict__


class NotSentError(TidewaterError):
    """No byte of the calls has left, and none will. A later try may succeed."""


class UnknownOutcomeError(TidewaterError):
    """The client stopped waiting, and the calls may still be ordered. Pass each of `ids` to `Client.outcome` before you
    place the calls again."""

    def __init__(self, code: str, message: str, ids: Sequence[bytes] = ()) -> None:
        super().__init__(code, message)
        self.ids = list(ids)


def held_back(refusal: str | None, otherwise: str) -> NotSentError:
    """Names the limit on passes, if the nodes' refusal is one."""
    return NotSentError(refusal, OF_PASSES[refusal]) if refusal and refusal in OF_PASSES else NotSentError("busy", otherwise)


def malformed(message: str) -> TidewaterError:
    return TidewaterError("malformed", message)


def bad_proof(message: str) -> TidewaterError:
    return TidewaterError("bad_proof", message)
