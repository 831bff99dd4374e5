# Ctrl-C missed a command that had left its process group

**How it showed.** Found by a tester of jobs, with `deputy run DIR -- timeout 60 sleep 60`.

**Cause.** The supervisor passed no signal of a terminal's on, since the command shares its group and would get it twice. `timeout` makes a group of its own.

**Fix.** It looks at the command's group. If the command leads another, that whole group gets the signal, as it would from a shell.

**Test.** `jobs::ctrl_c_reaches_a_command_that_has_left_its_process_group`

**Cost.** None.
