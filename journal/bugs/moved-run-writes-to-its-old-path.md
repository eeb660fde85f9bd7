# A moved run went on without its link, and wrote to its old path

**Showed.** After one resume through the link, the old name was given to another case. The program still held that path, and overwrote the other case.

**Found by.** A model, testing as a user would.

**Cause.** Each job noted its own working folder, and any one of those notes passed a resume.

**Fix.** A job that finds its folder moved notes the old path too, and each later resume needs that to lead there.

**Cost.** The link has to stay until the run has finished.

**Test.** `test_a_moved_run_needs_its_link_at_every_resume`.
