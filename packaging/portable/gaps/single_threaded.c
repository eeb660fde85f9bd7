// libstdc++ skips atomic instructions while this flag of glibc 2.32 is set. Zero is always safe.
char __libc_single_threaded = 0;
