# A protected job slows as it loads plugins

**Found by** a model, testing as a user would.

**How it showed.** Two ranks loaded 1,200 plugins, with a barrier after each. The first 200 took 0.9 s, and the last 200 took 3.7 s.

**Cause.** For each new plugin a rank read all of `/proc/self/maps`, to learn the file's present name.

**Fix.** It stops reading at the highest new library. The kernel maps downwards, so that comes early. The same runs took 0.45 s and 0.9 s. What still grows is a walk of the dynamic linker's list, as in `dlopen` itself.

**Cost.** None. **Test.** `test_a_new_plugin_costs_no_look_at_the_older_ones`, which counts the bytes that are read at two sizes.
