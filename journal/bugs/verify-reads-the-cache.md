# `hence verify` passed while no store's disk could be read

**How it showed.** In "fail all stores' reads", when that was the first fault of a run ([seed 70107](../runs/promises-after-the-fixes.md)), and on b050f8b too.

**Cause.** A comparison read rows as a request does, from the kernel's cache if they were there. A file that has had 16 hits in a row is read by a call that takes only what is
cached, and which the check does not fail. In a young cluster that can be every file. The check was right to expect a failure: operators run `verify` before they give up
a disk, and a copy that only the kernel's memory has is no copy. Ledgers already read their files back for it.

**Fix.** A comparison reads blocks and large values from the device, as a scrub does (rule 170). An index that is in memory is still left to scrubs. The check is unchanged.

**Test.** `a_copy_that_only_the_kernels_cache_still_has_does_not_pass_a_comparison`.

That fault, as the first of a run on a real disk, failed three times of three before the fix and passed three times after. With disks in memory it passes either way.

**Cost.** `verify` reads from the disk what it could have had from memory, and opens a file for each read. An independent check found that 15,000 values of 5 KB added 0.2 s, with disks in memory.
