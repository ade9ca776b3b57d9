from collections.abc import Sequence

# The codes of docs/errors.md, by number.
CODES = (
    "unknown", "malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature", "expired", "expiry_too_far", "busy",
    "rate_limited", "behind", "not_found", "pruned", "not_held", "limit", "timeout", "internal", "not_enabled",
)  # fmt: skip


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


def malformed(message: str) -> TidewaterError:
    return TidewaterError("malformed", message)


def bad_proof(message: str) -> TidewaterError:
    return TidewaterError("bad_proof", message)
