import json
import re
import secrets
import time
import uuid


def new_key() -> str:
    """A new idempotency key: a UUIDv7. Its date lets the cluster refuse a retry that comes too late to be recognized."""
    return key_dated(time.time())


def key_dated(seconds: float) -> str:
    bits = int(seconds * 1000) << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))


def key_header(key: str) -> str:
    """Gateways take quotes off a key, so one that has its own needs another pair."""
    return json.dumps(key) if re.fullmatch(r'"[ -~]*"', key) else key
