# Protecting an array section saved a freed temporary

**Showed.** `tocsin_protect` of `u(1:n,1:n)` succeeded. Freed memory was saved, and the restore overwrote the heap.

**Found by.** The review of b32fbab.

**Cause.** The interface took an assumed-size array, so the compiler passed a packed copy.

**Fix.** The interface takes the array's C descriptor, and a section with gaps fails with `TOCSIN_ERR_USAGE`.

**Test.** `tests/fortran/recovery_module.f90`.

**Cost.** A program that is compiled again calls `tocsin_protect_array` in `libmpifort`. Older binaries run as before.

Reproducers: fortran-section-saves-a-temporary
