# The last checks of the round of growth

A model that wrote none of the code checked stored data, the ways to install, unused seeds and the documents. Other work shared its nine cores, and the load average was from 200 to 900, so no time here is a measurement.
"Main" is a dev build of f0fc0f76, and "the release" is the trained build of ef8b8635. Later commits were not run. None of its scripts is in the repository.

## Stored data

On main, all 31 tests of `stored::`, `offline_export::` and the upgrade check of 282b1eab passed.

| Release | Folder | Backup | Export |
|---|---|---|---|
| 282b1eab | Five archives: three open, and two are refused unchanged, as intended | It made none | It made none. Main exports its folder offline |
| 929ce747 | Opens | Is restored | Is imported |
| 6e8331e6 | Opens | Is restored | Is imported |

By reading, the changes since 527333a6 alter no file's format. Tables' filters are only in memory. What is new on a disk is a hole where a dead large value was. The archives have values of 42 KB, but no test was found that purges one, so that was tried below.

The release of 527333a6 made a folder, a backup and two exports. They held 35,319 keys of Murmurline after 8 s of load, and 600 values of 8.7 KB to 2 MB, of which 86 were then deleted and a fifth overwritten.
Each time, all 600 ids were read through calls and compared with a model, both apps were exported and compared with the old exports as sorted lines, and `hence verify` was run.

| | The release | Main |
|---|---|---|
| The folder, opened | Whole | Whole |
| The backup, restored | Whole | Whole |
| The exports, imported | Whole | Whole |
| `hence export --from` the backup, in two parts | It has no such option | The same lines |

Main then deleted 13 large values from the old folder, twice, with `--purge-after-s 40`. Each time, all 13 could be found in the files before, and none 42 s later. The first purge left no holes, and the second left them in three files.
After a restart all 600 ids were right, and `hence verify` passed.

## Installing

Each install was used outside the checkout, for `hence new`, `dev` and `call`, and then for the commands of `scripts/demo` from `hence up` to `hence status`, and `hence verify`.

| From | Result |
|---|---|
| The npm package, which `scripts/package` made of the release | All passed. The load had 1,002 requests a second for 10 s, with no wrong answer or refusal |
| `cargo install --debug --locked --git` with a local URL, at 29302294 | All passed, with 992 a second. It built in 29 minutes of CPU time |

**Not run:** `scripts/demo` and `scripts/test` in a fresh clone, `cargo install` without `--debug`, and Murmurline's page. There was no CPU for another release build.

## Seeds

**2,010 seeds ran on main, of the 10,000 that were wanted. None failed.** They had 1,062,996 answers, 480,983 records and 66,220 faults, and took 19 minutes. Each series began at seed 4,000,000.

| `--focus` | Seeds of each |
|---|--:|
| The default mix | 670 |
| `images`, `caches`, `callees`, `guards`, `barriers`, `brokers` | 90 |
| `ledger-reads`, `lost-ledgers`, `backups`, `deletions`, `jobs`, `watches`, `clears`, `ordered-feeds`, `sends`, `growth` | 80 |

`dates`, `restores` and `repairs` were not run as series of their own. Long runs have failed about once in 10,000 to 50,000 seeds, so this one is too short to show such a failure.

## Documents and duplicates

- Each of the 27 tests that the known issues name exists, and every test of a known issue has its entry. Rust's 26 must panic, and the client's one asserts the bug's behaviour. They were matched by name, and not run.
- **Eleven of the 38 entries have no expected failure,** at ba424d89. Three name only a command: the stores' traffic, a gateway's peers and a late `hence verify`. Two are outside the guarantees. Six have nothing: a rate limit's late call, the chart's two, tenfold growth, an expired UUIDv7 key, and a cluster that believes it has gone back in time.
- The chart's two bugs were only in [the journal](every-promise-before-the-release.md#found), and are now listed. The guide now gives an index entry's exact limit.
- The changelog was read against the commits since 527333a6, and lacked one change. `OPTIONS /nope` gets 204 from 527333a6 and 404 from main. The documents of 6e8331e6 say only that pages of any origin may call, which still holds. It is now listed.
- A search for runs of six like lines found 34 pairs with one side added since 527333a6. None is the same to the letter, and 27 are boilerplate. The other seven are lists of constants.
