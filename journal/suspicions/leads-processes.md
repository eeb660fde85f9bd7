# Leads about processes

They are from the outside check of 3982b716 (model-run), and from the list of suspected bugs. "Read" means that nothing was run.

| Lead | Verdict |
|---|---|
| A removed file of mode 0200 | Shown, and [fixed](../bugs/unreadable-removed-file-ends-job.md) |
| A pipe with two packets | Shown, and [fixed](../bugs/pipe-of-packets-ends-job.md) |
| A named pipe that has never had a writer | Shown, and [fixed](../bugs/named-pipe-without-writer-ends-job.md) |
| A sleep that was restarted with no stop | Shown, and [fixed](../bugs/sleep-ends-early-after-rollback.md) |
| A deferred request overtakes another | Read, and [fixed](../bugs/deferred-request-overtakes.md) |
| `open("/proc/PID/cwd/new", O_EXCL)` is made twice | Cured earlier. `test_rare_calls_and_links_of_proc_know_the_old_pid` has it |
| After a rollback and `exec`, children cannot be waited for | [Cured earlier](../known-ids.md). The differential test makes those calls |
| A new child with a relative's old id passes for a mutex's owner | Read: cured, since the tracer gives it [another id](../bugs/two-workers-get-one-pid-after-resume.md) |
| A nameless file loses its times, group, attributes and locks | [Cured earlier](../bugs/rollback-strips-attributes-of-nameless-file.md) |
| A nameless file is not searched for holders again | Read: cured. Each checkpoint asks the tracer anew |
| A failed read of the input passes for its end | Read: cured in the agent, whose spool then counts as cut |
| `Lender::exclude` and `note_lasting_children` drop entries when full | Read: harmless. The first then lends nothing. The second holds as many as a family may have, and a larger one is refused |
| With one copy, an undo cuts a mapped file under the keeper | Read: not possible for that version. Pages are lent only while the ranks are parked, so nothing of theirs is to be undone |
| With one copy, a released worker tears an image | Read: `kill_saved_relatives` kills the saved ones when the rank ends |
| `SharedDescriptions::put_back` overflows | Read: it holds 6,144 entries, and says so beyond that |
| More than 16,384 scripts or 4,096 libraries that the job made | Read: still so. A restart may be refused, and nothing wrong is run |
| A pipe that a relative and a stranger both have | Read: still so. The stranger must have got it through `/proc` or a socket, and is not shared with after a rollback |
| The mailbox is mapped over a reservation | Read: still so, for one page. The kernel reaches that address only for a reservation of about 70 TiB |
| `waitpid(__WNOTHREAD)` fails in the thread that forked | Read: still so. A restore forks before there are threads, so all children are the main thread's |
| An edge-triggered or spent event of epoll comes once more | Read: still so. `fdinfo` does not show the ready list, and to drop an event that was due would hang the program. The file is truly ready or hung up |
| `SO_PEERCRED` and `SCM_CREDENTIALS` show real pids | Read: still so. Those calls do not stop for the tracer |
| A process spawned after a restore has its real pid and its host's clock | Read: still so. It lacks the filter by which a restored family's calls are translated |
| A descriptor in flight puts checkpoints off | Read: still so, and the reason is named. No wrong image is taken |
| Stray bytes in the socket pairs of `rsync` and Node | Not tried. The function that was suspected is gone, and the tracer now notes each pair |
| Protection keys, `mseal`, and the time for 8 TiB of reserved memory | Not tried |
