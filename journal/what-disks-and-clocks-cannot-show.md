# What disks and clocks cannot show

Seven known limits rested on a disk, a clock or an operator being believed. For each we asked what is left that could contradict it.

## Storage that goes back while the controllers do not

Controllers noted each ledger's last entry. A write that was answered just before everything crashed was never noted, so images from hours earlier [passed for the latest disks](bugs/storage-images-lose-writes-in-silence.md).

The wrong assumption was that a controller must know of the lost write. It need only know that the ledger went on after the images. A ledger closes time in every tick, and never beyond what its three disks have reserved.

| Option | What is left | Cost |
|---|---|---|
| Sync the note of the last entry | Any write in the last 20 ms before the crash | Up to 50 syncs a second under load |
| **Also note the closed times, and sync those** | Images from within a reservation (0.4 s) and a note (0.2 s) of the crash | Five syncs a second at each controller, and no message. Chosen |
| A write's answer waits until a controller has synced a note of it | Nothing | A second round trip and a second sync in a row for every write, and no writes while the controllers are away. An earlier message for each batch, with no wait, took a controller of 1,000 machines [from 7,800 packets a second to 13,800](disks-without-guessing.md). Not built |

An idle controller of a local cluster now writes 20 KiB a second, where it wrote none. It used 39 to 45 ms of CPU a second in three runs, against 25 and 28 ms before. That compares a debug build with a release build on a busy machine, so it overstates the cost.

We had [turned the second down](disks-without-guessing.md) because it stops a ledger whose images lack no write. But nothing can tell that from the case above, and the manual already said that the ledgers wait.

No design that keeps controllers off a write's path can close what is left. Take images, answer one write, and crash before any other disk has heard of anything later. Every disk that comes back is then the same as if the crash had come at the moment of the images.

**With `--recover-after-s`,** two old disks went on unaided in the same way. The closed times now stop that too, as the test's second half shows. If the controllers have gone back as well, the two disks are the same as two sound ones, and going on from those is what the option asks for.

**`hence ledger recover` on an old copy** loses the later writes, which is what the command is for. The fault was that the ledger said it could not tell, or did not mention age, when the controllers could. It now says that the disks are old whenever their notes show it.

## What has no fix

| Limit | Why |
|---|---|
| Every disk goes back to an image, and a call with no token is served without the later writes | The disks are byte for byte those of a cluster that lost power at that moment, which must serve. The call carries nothing else |
| This release is first started on images of a running 6e8331e6, and a token of that release has read a lost write | The disks and the token are byte for byte those of a plain upgrade, as that release's tokens name too little. [To refuse both](bugs/token-from-within-a-reservation.md) would end every active session at each such upgrade |
| `--take-over` is given falsely for most controllers, or they are cloned, behind a partition | Each side has a majority, hears nothing of the other, and is in just the state of a cluster whose other machines are gone for good. That cluster must be able to go on. A minority is harmless, by terms |
| A gateway, and both gateways that confirm its lease, have the same unseen pause | Every clock that is asked then agrees that no time has passed. Asking more machines moves the limit and does not end it. Only asking most controllers for each call needs no clock, and the design exists to avoid that. A trusted balancer stands in for the two only if an operator names it, and [its clock must be monotonic](bugs/balancers-clock-hides-a-pause.md) |
| A signing key that is withdrawn while its issuer's URL fails is trusted for ten minutes | An issuer that is down sends the same bytes whether or not it has withdrawn a key. `--stale-after-s` sets how long to go on, and `hence auth` removes a key at once. An app that 6e8331e6 set up keeps its day until `hence auth` is run again, as a day that was chosen [cannot be told from the default](bugs/withdrawn-signing-keys.md) |
| All machines boot with a time server that is a day fast | That is just what they show after a day's downtime |
