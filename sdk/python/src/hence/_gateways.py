"""Choosing a gateway, and one exchange with it."""

import contextlib
import hashlib
import json
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import urllib3

# A gateway that has failed is passed over for so many seconds.
TRY_AGAIN_AFTER = 2.0
CONNECTIONS_KEPT = 64


@dataclass
class Answer:
    status: int
    """Zero if no gateway gave one."""
    body: Any = None
    """The result, or a problem with at least `code` and `detail`."""
    headers: Mapping[str, str] = field(default_factory=dict)
    was_silent: bool = False

    @property
    def retry_after(self) -> float:
        seconds = self.headers.get("Retry-After", "")
        return int(seconds) if seconds.isdecimal() else 0


class Gateways:
    """Each affinity ranks them in an order of its own, so that a user stays where their data is cached."""

    def __init__(self, urls: Sequence[str]) -> None:
        if isinstance(urls, str) or not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError('give the URL of at least one gateway, as in gateways=["http://127.0.0.1:7700"]')
        self._down_until = {url.rstrip("/"): 0.0 for url in urls}
        self._own_affinity = secrets.token_hex()
        # The library's own retries would hide attempts that may have been applied.
        self._pool = urllib3.PoolManager(len(urls), maxsize=CONNECTIONS_KEPT, retries=False)

    def choose(self, affinity: str | None, tried: set[str]) -> str:
        """The highest in the ranking that is up and has not been `tried`. When all have been, that is cleared."""
        if len(tried) == len(self._down_until):
            tried.clear()
        now, seed = time.monotonic(), affinity or self._own_affinity

        def merit(url: str) -> tuple[bool, bytes]:
            return self._down_until[url] <= now, hashlib.blake2s(f"{seed} {url}".encode()).digest()

        return max(self._down_until.keys() - tried, key=merit)

    def failed(self, url: str) -> None:
        self._down_until[url] = time.monotonic() + TRY_AGAIN_AFTER

    def post(
        self, url: str, headers: Mapping[str, str], body: bytes, patience: float, time_left: Callable[[], float]
    ) -> Answer:
        """`patience` bounds each silence, so an answer that keeps arriving is read for as long as there is time left."""
        # The library sends each character as one byte, and gateways read them as UTF-8.
        headers = {name: value.encode().decode("latin-1") for name, value in headers.items()}
        try:
            response = self._pool.urlopen(
                "POST", url, body=body, headers=headers, timeout=patience, redirect=False, preload_content=False
            )
            received = bytearray()
            while part := response.read1():
                received += part
                if time_left() <= 0:
                    response.close()
                    raise TimeoutError("its answer did not end in time")
            return _understand(response.status, response.headers, received.decode(errors="replace"))
        except (urllib3.exceptions.HTTPError, OSError, ValueError) as error:
            is_refusal = isinstance(error, urllib3.exceptions.NewConnectionError)
            was_silent = isinstance(error, urllib3.exceptions.TimeoutError) and not is_refusal
            return Answer(0, {"code": "unreachable", "detail": f"{url} did not answer: {error}"}, was_silent=was_silent)

    def close(self) -> None:
        self._pool.clear()


def _understand(status: int, headers: Mapping[str, str], text: str) -> Answer:
    """A proxy or a captive portal may answer in a gateway's place, with anything."""
    if status == 200:
        if not headers.get("Hence-Session"):
            raise ValueError("a 200 came without Hence-Session")
        return Answer(status, json.loads(text), headers)
    with contextlib.suppress(ValueError):
        problem = json.loads(text)
        if isinstance(problem, dict) and isinstance(problem.get("code"), str):
            return Answer(status, {"detail": "", **problem}, headers)
    return Answer(status, {"code": f"http_{status}", "detail": text}, headers)
