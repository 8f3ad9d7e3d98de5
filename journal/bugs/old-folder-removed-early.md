# A store removed its old folder before it had copied anything

**How it showed.** A store that restarted at once with an unreadable manifest deleted `rows-1` within seconds.

**Cause.** It went by the controllers' word that all replicas were synced, which still rested on its last process's heartbeat.

**Fix.** Its own manifest must also have all that it needs, as far as the replicas were said to be synced.

**Test.** `an_old_folder_stays_until_the_store_itself_is_synced_whatever_its_last_process_reported`.

**Cost.** None.

**Found by** the independent reviews of b050f8b.
