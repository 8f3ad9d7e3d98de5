# Under overload, the check said wrongly that writes had not resumed

**Found by** [the eleventh independent check](../runs/promises-eleventh-check.md#the-failures), as its failure b.

**Cause.** The check was wrong, not the cluster. Once there was room again, "fill all disks" wanted no request to be 2 s old at one moment. Under overload some always are.

**Fix.** That still passes it. An older request is now excused only if it began over 15 s after there was room, so that all before it have been answered, and if since it began some attempt has got 429 and none has got 507.
With no 429 the verdict is as it was. The judge still holds every request to 15 s.

**Test.** `hence-check run --rooms 32 --pause-ms 2 --only 'fill all disks'`.

**Cost.** None.
