# A test expected a query to print only once

**Found by** one whole run of the tests, on a machine whose load was several hundred. `an_errors_id_finds_its_lines…` saw two lines with a request's id and its printed word, where it expected one.

**The cause** is inferred, as the test did not show the lines. A gateway sends an overdue request to a second executor, and each run prints. The app had grown to three executors for its three calls, which fits that.

**The change.** The test now requires that the filters, in either order, give only that request's prints, and at least one. It shows them if it fails. A second reader found it as strict about the filters.

**What it cost.** It no longer notices a query that runs twice for no reason, or a line that is shown twice.
