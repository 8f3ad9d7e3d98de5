"""Arguments and results, as JavaScript writes and reads them."""

import json
import re
from typing import Any

# Functions run in JavaScript, whose numbers hold every integer up to this.
MAX_EXACT_INTEGER = 2**53
STRING_OR_BRACKET = re.compile(r'"(?:[^"\\]|\\.)*+"|[][{}]')


def encode(args: object) -> bytes:
    def check(digits: str) -> None:
        if abs(int(digits)) > MAX_EXACT_INTEGER:
            raise ValueError(f"a function would get {digits} rounded: send it as a string")

    text = json.dumps(args, allow_nan=False, ensure_ascii=False, separators=(",", ":"))
    if re.search("[0-9]{16}", text):
        json.loads(text, parse_int=check)
    # Half a surrogate pair has no UTF-8, and this gives it the escape that JSON has for it.
    return text.encode(errors="backslashreplace")


def decode(text: str) -> Any:
    try:
        return json.loads(text)
    except RecursionError:
        return _decode_by_levels(text)


def _decode_by_levels(text: str) -> Any:
    """A result may be nested more deeply than Python lets `json` recurse. So this gives it one array or object at a time.

    Each is parsed with a `NaN`, which JSON lacks, in place of those within it.
    """
    levels: list[tuple[list[str], list[Any]]] = [([], [])]

    def close() -> Any:
        pieces, inner = levels.pop()
        inner.reverse()
        return json.loads("".join(pieces), parse_constant=lambda _: inner.pop() if inner else None)

    taken = 0
    for found in STRING_OR_BRACKET.finditer(text):
        if found[0] in "[{":
            levels[-1][0].append(text[taken : found.start()] + "NaN")
            levels.append(([], []))
            taken = found.start()
        elif found[0] in "]}" and len(levels) > 1:
            levels[-1][0].append(text[taken : found.end()])
            value, taken = close(), found.end()
            levels[-1][1].append(value)
    levels[-1][0].append(text[taken:])
    return close()
