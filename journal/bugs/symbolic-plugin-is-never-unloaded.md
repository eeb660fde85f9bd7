# A plugin that was linked with `-Bsymbolic` came to stay loaded

**Showed.** A regression of [the search for its sentinels](symbolic-fortran-library-sums-to-zero.md), before any release. After `dlclose` it kept its static data, so the next case gave a wrong sum.

**Found by.** An independent tester of that fix.

**Cause.** We kept a handle on it, so that the addresses that we had found stayed good.

**Fix.** No handle is kept. An address that matches is checked with `dladdr`.

**Test.** `test_a_library_that_is_linked_symbolically_can_still_be_closed`.

**Cost.** That call, whenever such a library passes a sentinel.

Reproducers: `symbolic-plugin-is-never-unloaded`.

**Left.** The list is made once. So such a plugin that is opened again at another address, while a second one keeps our library loaded, has its sentinels missed. That order was right before
the shared copy. It is part of [the known issue](hidden-common-block-sums-to-zero.md); to look at the list of objects in every call would take the loader's lock each time.
