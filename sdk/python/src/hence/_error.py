from dataclasses import dataclass
from typing import Any, Literal


@dataclass(eq=False)
class HenceError(Exception):
    """A call that did not return."""

    message: str
    code: str
    """The gateway's code, such as `function_error`, or `unreachable` if none answered."""
    status: int
    """The HTTP status, or 0 if there was no answer."""
    applied: Literal["no", "unknown"]
    """What became of a mutation's writes. If it is unknown, call again with `idempotency_key` to find out."""
    idempotency_key: str
    data: Any = None
    """What the function gave an `AppError`."""
    request_id: str | None = None
    """`hence logs APP --with ID` shows the lines of the attempt that failed."""

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
