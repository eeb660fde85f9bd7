# What a skip may assume of a file that the script holds open

A tester (a model) found 17 bugs in and around the latest fixes of losses. Ten are fixed, and have pages in [bugs](bugs/).

**The problem.** A skip guessed from a file's lines what it lacked. That is right for output that was printed through the descriptor, and wrong for a table that the script has only locked, or that a step has sorted.

| Option | Result |
|---|---|
| Ignore descriptors over 19 again | `exec 9>>table; flock 9` stays wrong, and `25>table` is lost again |
| Refuse every skip with a descriptor from 3 on | It refuses the idiom of flock(1) |
| Put back a rewritten file by the archive of left files | That renames, so the script's later writes to the descriptor would be lost |
| **Record each offset, and whether the file still begins as it did** | Chosen. Such a file is written only if it has the digest that the step had found |

The build before it failed 25 of the 33 generated scripts of `test_so_does_one_that_holds_a_file_open`, and this one fails none. The change added code, against our hope: mending by lines is still needed for logs.

## Still open

Each is an expected failure.

| Find | Why |
|---|---|
| `step-behind-timeout-and-setsid-is-not-stale` | Tried, and undone. We took any parent of a session's leader for a caller. After `exec mpiexec`, that parent does not hold the script's log, which was then taken for a table |
| `repointed-link-doubles-rows-after-realpath` | Not tried. To note every link in the working folder would refuse a job for a link such as `latest`, which it has never used. So it needs `readlink` to be traced |
| `repointed-link-keeps-lost-folders` | Not tried. `Create`, `Rename` and `Remove` need the path as it was given, which only `Open` has |
| `moved-new-output-folder-leaves-dangling-link` | Not tried. The undo of a `mkdir` follows the user's link, and removes its target |
| `nameless-inherited-output-loses-rows`, `nameless-inherited-input-repeats-for-script` | Not tried. The restorer would have to put the image's bytes back in the agent's own file |
| `listeners-at-two-spellings-of-one-path` | Not tried. `may_be_older_listener` compares the paths' texts |
| `test_nor_does_one_that_comes_while_a_checkpoint_waits_for_the_output` | Not tried. The agent and its proxy would both have to make a flush tentative after it has been asked for |
