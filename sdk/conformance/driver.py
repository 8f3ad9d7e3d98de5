"""Lets the conformance tests use the Python client: a JSON order on each line in, and its outcome on a line out."""

import json
import multiprocessing
import sys
import threading
from typing import Any

from hence import Client, HenceError

client = Client(**json.loads(sys.argv[1]))
printing = threading.Lock()


def unwrap(value: Any) -> tuple[int, Any]:
    """How deeply a value is nested in lists, and what is in the last."""
    depth = 0
    while isinstance(value, list):
        depth, value = depth + 1, value[-1]
    return depth, value


def call_in_forks(names: list[str]) -> list[int]:
    """Calls each function in a process of its own, and returns their exit codes."""
    children = [multiprocessing.get_context("fork").Process(target=client.call, args=[name]) for name in names]
    for child in children:
        child.start()
    for child in children:
        child.join()
    return [child.exitcode or 0 for child in children]


def fork_during_join() -> int | None:
    """Calls from a process that is forked while another thread is changing the session, and returns its exit code."""
    is_inside, is_forked = threading.Event(), threading.Event()

    class Slow(str):
        def split(self, *_: object, **__: object) -> list[str]:
            is_inside.set()
            is_forked.wait()
            return ["joined"]

    threading.Thread(target=client.session.join, args=[Slow()]).start()
    is_inside.wait()
    child = multiprocessing.get_context("fork").Process(target=client.call, args=["child"], daemon=True)
    child.start()
    is_forked.set()
    child.join(60)
    return child.exitcode


def obey(number: int, method: str, values: list[Any]) -> None:
    outcome: dict[str, object]
    try:
        if method == "call":
            name, args, options = values
            outcome = {"result": client.call(name, json.loads(args), **options)}
        elif method == "unwrap":
            outcome = {"result": unwrap(client.call(*values))}
        elif method == "call_in_forks":
            outcome = {"result": call_in_forks(*values)}
        elif method == "fork_during_join":
            outcome = {"result": fork_during_join()}
        elif method == "fork":
            multiprocessing.get_context("fork").Process().start()
            outcome = {"result": None}
        else:
            client.session.join(*values)
            outcome = {"result": str(client.session)}
    except HenceError as error:
        names = {"idempotencyKey": error.idempotency_key, "requestId": error.request_id}
        outcome = {"error": {**vars(error), **names}}
    except ValueError as error:
        outcome = {"error": {"name": "TypeError", "message": str(error)}}
    with printing:
        print(json.dumps([number, outcome]), flush=True)


# A fork closes `sys.stdin`, and would wait for ever if this thread were reading that.
with open(0, encoding="utf-8") as orders:
    for line in orders:
        threading.Thread(target=obey, args=json.loads(line), daemon=True).start()
