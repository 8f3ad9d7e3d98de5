"""Choosing a gateway, and one exchange with it."""

import contextlib
import hashlib
import os
import secrets
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import urllib3

from ._connections import new_pools
from ._json import decode

# A gateway that has failed is passed over for so many seconds.
TRY_AGAIN_AFTER = 2.0
# Bodies are sent and read in parts of so many bytes, as a socket's timeout is for a whole part.
PART = 16 << 10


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
        self._pools: dict[int, urllib3.PoolManager] = {}

    @property
    def _pool(self) -> urllib3.PoolManager:
        """This process's connections. On one that it had inherited by a fork, it could read another process's answer."""
        if (process := os.getpid()) not in self._pools:
            self._pools.setdefault(process, new_pools(len(self._down_until)))
        return self._pools[process]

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
        """`patience` bounds each silence, so bytes that keep moving either way may take all the time that is left."""

        def check_time() -> None:
            if time_left() <= 0:
                raise TimeoutError("the exchange did not end in time")

        def parts() -> Iterator[bytes]:
            for start in range(0, len(body), PART):
                if start:
                    check_time()
                yield body[start : start + PART]

        # The library sends each character as one byte, and gateways read them as UTF-8.
        headers = {name: value.encode().decode("latin-1") for name, value in headers.items()}
        headers["Content-Length"] = str(len(body))
        try:
            response = self._pool.urlopen(
                "POST", url, body=parts(), headers=headers, timeout=patience, redirect=False, preload_content=False
            )
            received = bytearray()
            with contextlib.closing(response):
                # The library checks Content-Length only if it is given a size to read.
                while part := response.read1(PART):
                    received += part
                    check_time()
            if not received and response.length_remaining is None and not response.chunked:
                raise ConnectionError("the connection closed within the answer's headers")
            return _understand(response.status, response.headers, received.decode(errors="replace"))
        except (urllib3.exceptions.HTTPError, OSError) as error:
            # The library reports a timeout while it sends as a broken connection, and a refused one as a timeout.
            was_silent = any(isinstance(it, TimeoutError) for it in (error.__cause__, *error.args))
            return Answer(0, {"code": "unreachable", "detail": f"{url} did not answer: {error}"}, was_silent=was_silent)

    def close(self) -> None:
        self._pool.clear()


def _understand(status: int, headers: Mapping[str, str], text: str) -> Answer:
    """A proxy or a captive portal may answer in a gateway's place, with anything."""
    if status == 200:
        if not headers.get("Hence-Session"):
            raise ConnectionError("a 200 came without Hence-Session")
        try:
            return Answer(status, decode(text), headers)
        except ValueError as error:
            raise ConnectionError(f"a 200 came that is not JSON: {error}") from error
    with contextlib.suppress(ValueError):
        problem = decode(text)
        if isinstance(problem, dict) and isinstance(problem.get("code"), str):
            return Answer(status, {"detail": "", **problem}, headers)
    return Answer(status, {"code": f"http_{status}", "detail": text}, headers)
