"""Connections that leave no lock held when the process forks.

A child has only the thread that forked, so a lock that another held then is held for ever. OpenSSL and the resolver take
locks of the whole process while a connection is made, and nothing can renew those. So a fork waits until none is being made.
"""

import contextlib
import os
import queue
import threading
from collections.abc import Iterator
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

CONNECTIONS_KEPT = 64


class _ForkGate:
    """Any number of threads may be inside it at once, but none while another forks."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._changed = threading.Condition()
        self._inside: list[int] = []
        self._forking: set[int] = set()

    @contextlib.contextmanager
    def inside(self) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: not self._forking)
            self._inside.append(threading.get_ident())
        try:
            yield
        finally:
            with self._changed, contextlib.suppress(ValueError):
                self._inside.remove(threading.get_ident())
                self._changed.notify_all()

    def close(self) -> None:
        with self._changed:
            self._forking.add(threading.get_ident())
            # A signal's handler may fork in a thread that is inside.
            self._changed.wait_for(lambda: self._forking.issuperset(self._inside))

    def open(self) -> None:
        with self._changed:
            self._forking.discard(threading.get_ident())
            self._changed.notify_all()


_gate = _ForkGate()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_gate.close, after_in_parent=_gate.open, after_in_child=_gate.reset)


class _Plain(HTTPConnection):
    def connect(self) -> None:
        with _gate.inside():
            super().connect()


class _Secure(HTTPSConnection):
    def connect(self) -> None:
        with _gate.inside():
            super().connect()


class _Idle(queue.LifoQueue[Any]):
    """A pool's idle connections. A child empties those that it has inherited when it exits, so that must take no lock."""

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        try:
            return self.queue.pop()
        except IndexError:
            raise queue.Empty from None


class _PlainPool(urllib3.HTTPConnectionPool):
    ConnectionCls, QueueCls = _Plain, _Idle


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls, QueueCls = _Secure, _Idle


def new_pools(count: int) -> urllib3.PoolManager:
    # The library's own retries would hide attempts that may have been applied.
    pools = urllib3.PoolManager(count, maxsize=CONNECTIONS_KEPT, retries=False)
    pools.pool_classes_by_scheme = {"http": _PlainPool, "https": _SecurePool}
    return pools
