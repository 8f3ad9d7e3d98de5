import threading
from collections.abc import Iterable

# Proxies and gateways take only so long a header.
MAX_HEADER = 6000


class Session:
    """What one user has seen and written, as the tokens that prove it. Threads may share it.

    Calls that run side by side each bring back a token that knows nothing of the others. So an answer's token replaces
    just those that its own request sent, and the gateway joins the rest.
    """

    def __init__(self, saved: str = "") -> None:
        """`saved` is `str()` of an earlier session, of this client or the TypeScript one."""
        self._lock = threading.Lock()
        self._tokens: dict[str, None] = {}
        # The code of each refusal that has cost it tokens. A call from before may depend on what they had seen.
        self._endings: list[str] = []
        self.join(saved)

    def join(self, saved: str) -> None:
        """From now on, sees whatever another session had seen and written when it made `saved`."""
        with self._lock:
            self._tokens.update((token.strip(), None) for token in saved.split(",") if token.strip())

    def __str__(self) -> str:
        with self._lock:
            return ",".join(self._tokens)

    def _to_send(self, endings_known: int) -> tuple[list[str], bool, str | None]:
        """The tokens that fit a header, whether those are all, and the code of any newer ending."""
        with self._lock:
            tokens, ending = list(self._tokens), self._endings[-1] if len(self._endings) > endings_known else None
        length = 0
        for count, token in enumerate(tokens):
            length += len(token) + 1
            if length > MAX_HEADER and count >= 2:
                return tokens[:count], False, ending
        return tokens, True, ending

    def _replace(self, sent: Iterable[str], token: str) -> None:
        with self._lock:
            for old in sent:
                self._tokens.pop(old, None)
            self._tokens[token] = None

    def _end(self, sent: Iterable[str], code: str) -> None:
        with self._lock:
            held = self._tokens.keys() & sent
            for old in held:
                del self._tokens[old]
            if held:
                self._endings.append(code)
