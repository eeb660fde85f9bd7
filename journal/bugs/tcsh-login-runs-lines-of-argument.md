# A login shell ran the lines of an argument

**Showed.** Under tcsh, the second line of an argument to `sh -c` ran in the home folder of each host, and removed files there.

**Found by.** The review of b32fbab.

**Cause.** csh ends a quotation at a newline, and expands `!` inside one.

**Fix.** The words stay on the proxy's command line, but whatever any shell might read inside quotes is escaped as in a URL, and the proxy decodes it.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_no_login_shell_sees_anything_that_it_could_act_on`.

**Cost.** `ps` shows the escaped form for the proxy.

Reproducers: tcsh-login-runs-lines-of-argument
