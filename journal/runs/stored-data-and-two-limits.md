# Data of 6e8331e6, and two looser limits

An independent check by a model. It ran no load under faults, and tried none of the new mechanisms.

## The archive `6e8331e6-waiting`

On a71864ee its three tests **failed**. On 643f62ab they passed once, leaving out the app `forgetful`, whose code no longer sets dates.
That fits the known bug by which such an app's keys never expire, but the failures were not traced.

## Verdicts, from reading alone

| Test | Verdict |
|---|---|
| `bloat` allows a median token of 71 characters | As strict. A token has 60, and 11 for each reference, so one reference passes and two fail. Lower the limit if tokens shrink |
| "Fill all disks" excuses a wait of 2 s under overload | Looser, but sound. It needs a 429, no 507, and a request begun 15 s after there was room. The judge's 15 s limit stays |
| `store_files.rs`, `lost_ids.rs` and `kept.rs` at 643f62ab | Stricter about erasing. None checks that kept files stay while other ids are lost, or that a damaged log stays for all of `--purge-after-s` |
