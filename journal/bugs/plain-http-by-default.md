# Keys crossed networks unencrypted by default

**How it showed.** A gateway from `hence join`, and the shipped HAProxy, took keys and JWTs over plain HTTP unless told otherwise.

**The cause.** HTTPS needs a certificate that clients trust, so it was left off.

**The fix.** Beyond loopback a gateway does not start without `--https`, `--https-certificate` or `--plain-http`. Turning HTTPS on in silence was rejected, as clients would fail with no word of why. HAProxy listens on loopback unless it is given a certificate or an address.

**Tests.** `end_to_end/machines.rs`.

**What it cost.** Operators of plain gateways must add an option before they upgrade.

**Found by** a reading of the defaults.
