# A node on an old image exited as if it had been replaced

**Found by** an independent test of restarts. A storage node booted first after a power cut, on an image from before a swap of its disk, and exited with "another process has joined". There was none.

**Cause.** With nobody to ask, it took its tenure from the image's map. The swap had raised the true one further.

**Fix.** If the very first map that a role gets has a later tenure, the node joins again, as a controller already did. It is then let in or refused just as if it had booted last.

**Test.** `a_node_that_boots_first_on_an_image_from_before_a_swap…`.

**Cost.** None.
