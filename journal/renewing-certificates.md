# Renewing certificates

A gateway read `--https-certificate` once, so it served the old certificate past its expiry. SIGHUP, which renewal tools send, ended the node.

| Option | Verdict |
|---|---|
| Reload on SIGHUP | Nothing sends it when a mounted secret changes |
| inotify | Must also follow renames and swapped links in the folders above |
| Read the file each second | Chosen. It is a few kilobytes, on a thread of its own |

A chain that is cut between two certificates parses, so a file is taken only once two readings agree. A writer that stalls for
longer at such a point, with the key first in the file, still gets its short chain served until it finishes.
A new connection takes one read lock, and a request takes none.

## What is left

Links now trust every authority in `authority.pem`, which a rolling replacement of the authority needs: trust both, change the
members' certificate, then drop the old authority. Nodes read these files only as they start, so each step is a rolling restart.
No command does this, and `SECURITY.md` still gives the procedure that stops the cluster. To do without restarts, links and the
registry's client must follow their files, and connections that a dropped authority admitted must be closed.
