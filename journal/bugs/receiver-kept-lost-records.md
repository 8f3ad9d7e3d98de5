## Streams that the backup never knew

An independent test restored to a date before a stream's first deploy, and deployed it again. The first fix noted the streams in the backup's newest map too. That missed newer apps, and any stream that was newer than the whole backup.
No file that survives can show those. So the map now keeps the earliest cut that the cluster was restored to, and each stream that an app gains there begins rewound. That replaces the look at the newest map.

| Turned down | Why |
|---|---|
| Serve no reader until the backup has the stream | A backup that lags would stop readers, and one that was stopped or copied earlier still knows nothing |
| Let a deploy that renames a stopped stream pass, as 424dc34a's guide renames one | The renaming may itself be in the lost history |
| End the rule some days after the restore | Old code can be deployed again at any time |

**Cost.** In a cluster that has ever been restored, each new stream needs one command, which its deploy prints.

## Lost ids

A record and the stream's line for it have one id, and so are lost together. A second list of ids elsewhere would cost every put, and a lost span could cover both.
The receiver has the only other list. So `hence storage delete` stops every stream, and `hence changes --ids` gives each of the receiver's ids an entry, which a reader gets as a deletion if it has no record. The receiver serves throughout.
Ids that the operator names are not put in streams unasked, as that would show one app's ids to another's readers.
The same mistake was in the import of an offline export that has lost writes. An independent test found it in an export from a backup too, and in the move of an app whose stream was still rewound. An export now says so in all three cases, and its import rewinds the stream, with any that the export is too old to know.

**Cost.** One command for each stream after such a loss, even if its register lost nothing. A map of level 1 has no room for the stop, so until an upgrade is finalised the commands only say what to do.

**Tests.** `crates/hence/tests/end_to_end/stream_losses.rs`.
