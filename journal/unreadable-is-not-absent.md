# What fails to read is not absent

**The problem.** A store's manifest grew by appendices, and a reader found out how many there were by trying to decode three, then two, then one. So an appendix that did not
decode passed for one that an earlier build had not written, and the rows silently lost their lineage. It was found by reading the code, and never seen in a run.

**The fix.** The body is decoded once, in order. An appendix is absent only if the body ends where it would begin, and bytes left over are an error. Such a manifest has passed its
checksum, so it is refused as another version's. To treat it as damage would have set the folder aside, and later removed it.

**The same kind elsewhere,** from a search for errors that become defaults, and for `Path::exists`:

| What | What it passed for | Now |
|---|---|---|
| The head of a small set or map, or of a list of versions, that stops parsing | A shorter one | Damage to its id |
| The session file of `hence call` | No session, so a call could miss what the last one wrote | An error |
| `cluster.json` or `credentials`, when even their existence cannot be read | A new folder, so `hence up` wrote new ones | An error |
| `founding.json` | A folder that takes any registry for its own | An error |
| An entry of the embedded registry's folder | No such code | An error |
| A node's `owner.json` or `tenure.json` | A new folder, which may found a cluster or take a name. Both were then written over | The node does not start. If they read but are damaged, it starts as a used folder with the name's first tenure |
| A node's copy of the map | No copy, so nothing checked it for a lost history, and it was written over. An offline export could miss the newest families | The node does not start, and `hence up` and the export fail, naming the file |

Left as they are: a table's footer or list of ids that does not decode already counts as damage, over the table's whole span. `controllers.json` is only a hint. A cgroup's limit that cannot be read costs memory, and no data.
