"""Calls the functions of a Hence app, with sessions and safe retries."""

from ._client import Client
from ._error import HenceError
from ._key import new_key
from ._session import Session

__all__ = ["Client", "HenceError", "Session", "new_key"]
