# A later death gave the job's status

**Showed.** Once, in a sanitized run on a loaded machine, a job exited with 3 and named a survivor, though another rank had been
killed first.

**Found by.** A test that failed on a busy machine.

**Cause.** A death is reported once its process has been reaped, which can take long. A node that had by then heard of a death
elsewhere kept its own, earlier one to itself.

**Fix.** It announces its own if that is earlier, and came before the other report arrived. Without that second condition, which an attack
found missing, a host whose clock was slow passed off a later death as the first.

**Test.** `test_a_handled_death_does_decide_the_status_if_nobody_gets_through_finalize` in tests/jobs/launching/test_job_end.py showed it.
No test forces the race yet. `test_a_slow_clock_does_not_make_a_later_death_the_first` in tests/jobs/faults/test_untold_deaths.py has the clock.

**Cost.** One more flood for each earlier death that is reaped late.
