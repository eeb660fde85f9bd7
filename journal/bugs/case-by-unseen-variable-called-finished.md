# A case that differed in `NX`, or in a name that the compiler had inlined, was called finished

**Showed.** `NX=200` after `NX=100`, with one checkpoint folder, exited with 0 and never ran. So did a C++ program that reads `REYNOLDS_NUMBER` through a `std::string`.

**Found by.** An independent tester of the operator's tools.

**Cause.** In a binary, names of under three letters were skipped as chance, and a name had to stand as a whole word. An optimised `std::string` has only pieces of it.

**Fix.** Short names count, but for `CC` and a few others that modules set. So does the first piece of an inlined name of eight letters or more.

**Test.** `test_a_binary_may_name_a_variable_of_the_case_by_less_than_a_word`.

**Cost.** A changed variable with a short name may get a resume refused, though the program only has its letters by chance.

**Left.** An inlined name of under eight letters, whose pieces would match too much. It is missed like [one that is computed](case-in-data-file-called-finished.md).

Reproducers: `case-by-unseen-variable-called-finished`.
