import os
import threading
from collections.abc import Iterable

# Proxies and gateways take only so long a header.
MAX_HEADER = 6000

# For all sessions. A fork may come while another thread holds it, so the child gets a new one, and each change is made in
# an order that loses no token if it stops half way.
_lock = threading.Lock()


def _renew_lock() -> None:
    global _lock
    _lock = threading.Lock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew_lock)


class Session:
    """What one user has seen and written, as the tokens that prove it. Threads may share it.

    Calls that run side by side each bring back a token that knows nothing of the others. So an answer's token replaces
    just those that its own request sent, and the gateway joins the rest.
    """

    def __init__(self, saved: str = "") -> None:
        """`saved` is `str()` of an earlier session, of this client or the TypeScript one."""
        self._tokens: dict[str, None] = {}
        # The code of each refusal that has cost it tokens. A call from before may depend on what they had seen.
        self._endings: list[str] = []
        self.join(saved)

    def join(self, saved: str) -> None:
        """From now on, sees whatever another session had seen and written when it made `saved`."""
        with _lock:
            self._tokens.update((token.strip(), None) for token in saved.split(",") if token.strip())

    def __str__(self) -> str:
        with _lock:
            return ",".join(self._tokens)

    def _to_send(self, endings_known: int) -> tuple[list[str], bool, str | None]:
        """The tokens that fit a header, whether those are all, and the code of any newer ending."""
        with _lock:
            tokens, ending = list(self._tokens), self._endings[-1] if len(self._endings) > endings_known else None
        length = 0
        for count, token in enumerate(tokens):
            length += len(token) + 1
            if length > MAX_HEADER and count >= 2:
                return tokens[:count], False, ending
        return tokens, True, ending

    def _replace(self, sent: Iterable[str], token: str) -> None:
        with _lock:
            self._tokens[token] = None
            for old in sent:
                if old != token:
                    self._tokens.pop(old, None)

    def _end(self, sent: Iterable[str], code: str) -> None:
        with _lock:
            held = self._tokens.keys() & sent
            for old in held:
                del self._tokens[old]
            if held:
                self._endings.append(code)
