import math
import random
import re
import time
import uuid
from collections.abc import Sequence
from typing import Any, Self
from urllib.parse import quote

from ._error import HenceError
from ._gateways import Answer, Gateways
from ._json import encode
from ._key import key_dated, key_header
from ._session import Session

FIRST_PAUSE = 0.02
LONGEST_PAUSE = 2.0
# A key that is refused though it is this close to the cluster's date would be refused with that date too.
MAX_DATE_ERROR = 3.0
# The cluster will never take the session's tokens: it has lost what they saw, or did not issue them.
ENDS_SESSION = ("lost_history", "bad_token")


class Client:
    """Calls the functions of one app. Threads may share it, and so may processes after a fork.

    Give the app's `key`, or a user's JWT as `token`. With neither, it can call only what is open to anyone. A call keeps
    trying for `give_up_after` seconds, and at first lets a gateway be silent for `patience`, which then doubles.
    """

    def __init__(
        self,
        app: str,
        gateways: Sequence[str],
        *,
        key: str | None = None,
        token: str | None = None,
        session: Session | None = None,
        give_up_after: float = 60,
        patience: float = 2,
    ) -> None:
        if key is not None and token is not None:
            raise ValueError("give a key or a token, and not both")
        if not (give_up_after > 0 and 0 < patience < math.inf):
            raise ValueError("give_up_after and patience must be numbers of seconds above 0")
        self.session = session or Session()
        self._path = f"/v1/apps/{quote(app, safe='')}"
        self._gateways = Gateways(gateways)
        self._has_key = key is not None
        bearer = key if key is not None else token
        self._headers = {"Content-Type": "application/json"}
        if bearer is not None:
            self._headers["Authorization"] = f"Bearer {_header('a key or a token', bearer)}"
        self._give_up_after, self._patience = give_up_after, patience
        # What to add to this machine's clock to date a key. It is None once the cluster has refused its own date.
        self._clock_error: float | None = 0

    def call(
        self,
        name: str,
        /,
        args: object = None,
        *,
        user: str | None = None,
        session: Session | None = None,
        idempotency_key: str | None = None,
        affinity: str | None = None,
    ) -> Any:
        """Returns a function's result, or raises `HenceError`. Every attempt has one key, so a mutation applies once.

        With the app's key, `user` is whom the call acts for. Calls with the same `affinity` tend to find a warm cache.
        """
        body, session = encode({} if args is None else args), session or self.session
        clock_error = self._clock_error
        date = time.time() + clock_error if idempotency_key is None and clock_error is not None else None
        key = idempotency_key if idempotency_key is not None else key_dated(date) if date else str(uuid.uuid4())
        headers = {**self._headers, "Idempotency-Key": key_header(_header("an idempotency key", key))}
        if user is not None:
            if not self._has_key:
                raise ValueError("only a client with the app's key can act for a user")
            headers["Hence-User"] = _header("a user's id", user)
        if affinity:
            headers["Hence-Affinity"] = quote(affinity, safe="!'()*")

        began, began_on = time.monotonic(), time.time()

        def time_left() -> float:
            # Only the wall clock goes on while a machine sleeps, and a key without a date is forgotten meanwhile.
            return self._give_up_after - max(time.monotonic() - began, 0 if date else time.time() - began_on)

        endings_known, in_doubt = len(session._endings), idempotency_key is not None
        patience, failures, tried = self._patience, 0, set[str]()
        while True:
            tokens, are_all, ending = session._to_send(endings_known)
            if ending:
                raise HenceError(
                    "another call has ended this session", ending, 400, "unknown" if in_doubt else "no", key
                )
            gateway, timeout = self._gateways.choose(affinity, tried), max(0.001, min(patience, time_left()))
            sent = {**headers, "Hence-Timeout": str(math.ceil(timeout * 1000))}
            if tokens:
                # A token from a cookie may hold anything. The gateway refuses it, and the session then drops it.
                sent["Hence-Session"] = re.sub("[^ -~]", "?", ",".join(tokens))
            # Tokens that do not fit one header are first joined into fewer.
            path, payload = (f"call/{quote(name, safe='')}", body) if are_all else ("session", b"")
            answer = self._gateways.post(f"{gateway}{self._path}/{path}", sent, payload, timeout, time_left)
            if token := answer.headers.get("Hence-Session"):
                session._replace(tokens, token)
            if answer.status == 200:
                if are_all:
                    return answer.body
                continue

            code = answer.body["code"]
            self._learn_date(answer.body.get("now"), None if in_doubt else date)
            if answer.status not in (0, 408, 429) and answer.status < 500:
                if code in ENDS_SESSION:
                    session._end(tokens, code)
                # A proxy's own refusal may follow an attempt. Only a function's error speaks for earlier attempts too.
                in_doubt |= answer.status == 410 or code in ("key_from_future", f"http_{answer.status}")
                raise _error(answer, key, in_doubt and code != "function_error")

            in_doubt = True
            if answer.was_silent or answer.status == 504:
                patience *= 2
            # A gateway that is only full keeps its users: elsewhere they would find a cold cache.
            if answer.status != 429:
                self._gateways.failed(gateway)
                tried.add(gateway)
            spread = min(LONGEST_PAUSE, FIRST_PAUSE * 2 ** min(failures, 16)) + answer.retry_after * failures
            pause, failures = answer.retry_after + random.random() * spread, failures + 1
            if pause < time_left():
                time.sleep(pause)
                if time_left() > 0:
                    continue
            raise _error(answer, key, in_doubt)

    def _learn_date(self, now_ms: object, refused: float | None) -> None:
        """A refusal of a key's date has the cluster's. This call keeps its key, and later ones are dated better."""
        if isinstance(now_ms, int) and self._clock_error is not None:
            is_hopeless = refused is not None and abs(now_ms / 1000 - refused) < MAX_DATE_ERROR
            self._clock_error = None if is_hopeless else now_ms / 1000 - time.time()

    def close(self) -> None:
        """Closes the connections that it keeps."""
        self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _error(answer: Answer, key: str, in_doubt: bool) -> HenceError:
    problem, request_id = answer.body, answer.headers.get("Hence-Request-Id")
    return HenceError(
        problem["detail"],
        problem["code"],
        answer.status,
        "unknown" if in_doubt else "no",
        key,
        problem.get("data"),
        request_id,
    )


def _header(what: str, text: str) -> str:
    """A header would lose outer spaces, and so name something else."""
    if not text or re.search(r"^ | $|[\x00-\x1f\x7f]", text):
        raise ValueError(f"{what} cannot be empty, begin or end with a space, or have a control character")
    return text
