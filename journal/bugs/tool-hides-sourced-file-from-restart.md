# A preloaded tool hid calls from our stand-ins

**Showed.** Behind a tool that wraps `close`, a restart ran an edited sourced file. Behind one that wraps `read`, it was refused for a data file, and a read of `/dev/urandom` came back short, as it did under AddressSanitizer. The reproducers are `tool-hides-sourced-file-from-restart`, `tool-that-wraps-read-ends-restarted-job` and `sanitizer-or-tool-gets-short-read-of-urandom`.

**Found by.** An attack on [the fix](library-own-getrandom-gives-random-results.md) that had caused it (model-run).

**Cause.** A tool finds the next definition by `dlsym`, which passes by a stand-in that has only a hidden version.

**Fix.** `read`, `close`, `dup2`, `linkat` and `symlinkat` are ordinary stand-ins again. Tools wrap those, and a library hardly has its own. If it has, ours passes on up to sixteen arguments, and `read` touches no memory unless the first is a descriptor of an endless device.

**Test.** `test_a_preloaded_tool_hides_from_us_no_use_of_a_file` in `tests/jobs/same_code/test_changed_scripts.py`.

**Left.** Behind a tool that wraps it, `readv`, `pread` or `getrandom` can be cut short by an ignored signal, as in 0.3.0.
