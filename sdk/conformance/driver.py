"""Lets the conformance tests use the Python client: a JSON order on each line in, and its outcome on a line out."""

import json
import sys
import threading
from typing import Any

from hence import Client, HenceError

client = Client(**json.loads(sys.argv[1]))
printing = threading.Lock()


def obey(number: int, method: str, values: list[Any]) -> None:
    outcome: dict[str, object]
    try:
        if method == "call":
            name, args, options = values
            outcome = {"result": client.call(name, json.loads(args), **options)}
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


for line in sys.stdin:
    threading.Thread(target=obey, args=json.loads(line), daemon=True).start()
