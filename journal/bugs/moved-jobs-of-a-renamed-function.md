# After a move, the waiting jobs of a renamed function never ran

**Found by** an independent record of clients' requests.

**How it showed.** A function was renamed as the guide says, and the app was exported and imported. Its waiting jobs threw ten times in the new cluster, and failed.

**The cause.** A job keeps the name that it was scheduled under. Only the old cluster's map led from that to the new one.

**The fix.** An import refuses a waiting job whose mutation the code lacks, and says to deploy it under both names. Putting the names in the export would not have helped earlier releases' exports.

**Tests.** `an_import_takes_the_job_of_a_renamed_function_only_once_the_code_has_its_old_name`.

**What it cost.** A job whose function is gone for good must be taken out of the lines, or given an empty function.
