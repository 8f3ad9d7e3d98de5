# Very deep source crashed `hence deploy`

**Found by** a search for [the engine's faults](later-engine-faults.md).

**How it showed.** A file of 8 million opening brackets ended `hence deploy` with a segmentation fault and no message.

**Cause.** The bundler's parser recurses with no limit, and passed its 1 GiB of stack. Depth cannot be counted beforehand without a second parser.

**Fix.** `deploy` and `dev` compile in a child process, and say so if that crashes. An independent test then found that they failed if `SIGCHLD` was ignored, or the dynamic loader ran them.
So a whole answer needs no exit status, and they compile by themselves if the child cannot start.

**Test.** `a_deploy_refuses_source_that_is_millions_deep`.

**Cost.** One more process for each compilation. The message names the folder, and not the file.
