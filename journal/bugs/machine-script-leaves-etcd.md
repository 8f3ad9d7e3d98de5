# A machine's script ended before its etcd

**How it showed.** Five machines that ran `deploy/machine` were stopped with SIGTERM, and started again a second later. One ended at once, as its old etcd still had the port. A ledger then waited for that machine.

**The cause.** The script passed the signal on and left. etcd's leader spends seconds trying to hand over to members that are stopping too.

**The fix.** The script kills both processes, and waits for them. Neither needs a clean stop.

**Test.** `machines::a_machines_script_ends_only_after_its_processes`.

**What it cost.** Stopping the machine of etcd's leader takes an election, about 300 ms, as its failure would.
