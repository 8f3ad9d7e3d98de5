# After a restore, a stream's receiver kept lost records

**Found by** a reading of the guide, which told the operator to empty the receiver.

**How it showed.** A reader went on from a restored cluster without an error. Its receiver kept the records that were made or changed after the backup's date, and lacked those that were deleted after it.

**Cause.** Nothing in the restored cluster can name those records, and readers keep no position that it could refuse.

**Fix.** The receiver can name them, as it stores each record's version. A restore notes its cut beside each stream, and gateways answer that stream's readers with `409 stream_rewound`.
Once the receiver has dropped the versions above the cut, `hence changes --rewound` lets readers go on and builds the stream again, which gives the dropped records as the cluster has them.
Doing that unasked would need a new kind of item, which the readers that users have written would take for a record.

**Test.** `after_a_restore_no_reader_goes_on…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** A field in the map, from level 2 on. A restore that has lost nothing needs the command too, as a backup does not show whether its cluster went on.

**An independent test** restored to a date before a stream's first deploy, and deployed it again. So the streams in the backup's newest map are noted too.
One that no map has, or whose app is newer than the date, is unknown to the restored cluster.
