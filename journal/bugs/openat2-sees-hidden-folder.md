# `openat2` found a folder that a rollback had hidden

**Showed.** A program looked for its output folder by `openat2`, and then made it. After a kill it found the folder before its `mkdir`.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The table of calls that look up a path lacked it.

**Fix.** `lookup_calls` now has `openat2`, `inotify_add_watch`, `name_to_handle_at`, `getxattrat` and `listxattrat`.

**Test.** `test_the_rarer_calls_find_nothing_there_either`. The last two calls are untried.

**Cost.** The other four stop for the tracer after such a rollback.

Reproducers: openat2-sees-hidden-folder
