# A serving node with a controller's name removed that controller

**Found by** an independent test of serving machines.

**How it showed.** A serving node was started beside a running controller, with a folder of its own and the same `--name`. The controller exited and left the cluster, and the loss of one more machine stopped all calls.

**Cause.** The same IP address was taken for proof that the newcomer was that node, giving its other roles up. So was a folder that a guest of that name had used.

**Fix.** Only the folder of a node of the map, or `--take-over`, is such proof.

**Test.** `a_guest_beside_a_controller_is_refused_its_name`.

**Cost.** A machine that is turned from storage to serving on a new folder needs `--take-over`, or another name.
