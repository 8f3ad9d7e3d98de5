# A controller that moved with a copy of its files was refused

**How it showed.** A stopped controller's folder was copied to another machine. `hence join` there said that another node had taken its place. The cluster had a controller less, which `hence status` showed as up.

**Cause.** Such a controller is taken out, and then let in. The first step raises the name's tenure and leaves it no address. Since [a copy keeps its old number](copied-folder-takes-its-name-back.md), the second step took it to have been replaced, by itself.

**Fix.** A copy may have a name that the registry lists with no role. `hence status` and `hence verify --all-up` count such a name as down.

**Tests.** `a_controller_moves_with_a_copy_of_its_files`, `a_name_that_is_left_with_no_role_is_down`.

**Cost.** Between those two steps, a copy of an older folder can get the name too. It is let in as an empty one would be.

**Found by** an independent check of every promise.
