# Ranks of two hosts shared one symbolic link after a move

**Showed.** Each linked `$TMPDIR/fort.10` to its own input, and one read the other's, with status 0.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Only regular files had owners, and a guest's paths were checked with their links already resolved.

**Fix.** Every kind of entry has owners. Each node remembers the text of the local links that it has made or followed, and the job ends, naming the link, if it would follow another (`recording/local_links.hpp`). Two links cannot have one path, so no right result exists.

**Test.** `test_ranks_of_two_hosts_share_a_link_only_while_it_leads_where_each_has_put_it` and `test_a_guest_follows_only_a_link_that_its_first_host_had`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** An open whose path has a link is walked once more.

Reproducers: guest-repoints-heirs-local-link
