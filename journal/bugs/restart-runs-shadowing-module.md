# A restart ran an edited `run.job`, or a module that had been put in front of another

**Showed.** Without `--protect`, a restart ran new code with status 0 after an edit of the script in `bash run.job`, or after `cp other/physics.py .` had shadowed `lib/physics.py`.

**Cause.** Scripts were recognised by their names' endings, and compared only with what had been at the same path.

**Fix.** An interpreter reports the script on its command line, whatever its name (`preload/opened_scripts.cpp`). After a death, the job ends if a process reads a script
that has a known one's name and other bytes, and has come to its path since the job began (`agent/code/script_record.hpp`).

**Then.** That ended a task farm whose new task had a `run.sh` of its own. Now only modules of one main script, and scripts in `PATH`, can shadow each other.
One script that imports `a/model.py`, and after a restart a new `b/model.py`, is still ended.

**Test.** The last five of tests/jobs/same_code/test_changed_scripts.py.

**Left.** Each of these looks the same as something that sound jobs do, so a refusal would end those.

| Change | Looks like |
|---|---|
| A file of another name that a shell sources | An input or a restart file, which may change between attempts |
| A plugin that is rebuilt while each of two successive processes runs | The output of a just-in-time compiler |
| A link between two old plugins that the program resolves itself | A resumed process that opens another reader than the first did |

What a static program or a container reads can be seen only by a tracer, which is what `--protect` adds.
