# Reported losses and leaks that were left as they are

A review of the documents listed every way in which they admit that data can be lost, shown wrongly or kept too long. Most were fixed, and have files in [`bugs/`](bugs). These are the rest that concern storage and the example app. All is by reasoning.

| What was reported | Why it stays |
|---|---|
| Erasing a large value in place writes the sectors at its ends again, so a power cut can garble a live neighbour | That damages one copy, which checksums find and another replica repairs. Stores sweep at different times, so one power cut seldom meets two of them at the same value, and the promise allows for two |
| With more than two disks lost, or all three copies of a block rotten, the way on is a backup that lacks the last seconds | Nothing else has those bytes. The cluster stops and says so, and gives nothing up without an operator |
| Damaged files that may be the last copy of lost writes are erased | [Only after an operator has given those writes up](bugs/erased-data-in-kept-files.md#can-the-time-limit-erase-the-last-copy-of-a-write) |
| Deleted data stays in the arguments of a job that waits or has failed | The job must still run with them, and nothing tells Hence that they are a copy of a deleted key. An app that passes ids has no such copy |
| A retired key's id stays for good | Every later write to that id must be dropped, so something must recognise it. A hash would stop only someone who cannot guess the id, and the guide asks for ids that reveal nothing |
| Murmurline keeps a deleted account's imported posts until its migration has run | Posts are stored by their own ids, so only a walk of all of them finds an author's. The migration is that walk, and the deletion answers `pending` until then |
| Murmurline's `thread` reads no replies if their count is zero | Every call writes the list and the count in one request. Only an import that gives one without the other parts them, and its count would be wrong either way |

These are bugs, and are [open](../docs/known-issues.md):

- **Deleted data in the files of a key that is larger than its store's free space.** [The two ways to fix it](bugs/erased-data-in-kept-files.md) each change the store's format or its copies, and neither was built.
- **Code that got out of QuickJS would control the cluster,** and all members share one certificate, with no encryption of disks and no quotas for apps. Each needs a new feature.
