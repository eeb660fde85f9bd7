# After a hash in a rank, the program's own loops ran up to four times slower

**Showed.** With nearly all stops gone, `bench/writers/tiles.c` still took three times as long under `--protect`. The profile had the time in the model's own stencil: 1,622 samples against 409, on an AMD EPYC of family 26.

**Found by.** A model, profiling writes.

**Cause.** GCC 12 leaves `vzeroupper` out of xxHash's functions for long inputs, in the copies for AVX2 and for AVX-512. The upper halves of the vector registers then stayed in use,
until some routine of the C library happened to clear them, and each SSE instruction had to preserve them. A compiler's default flags give such code. A rank hashes each covered write, its images, and its messages to other nodes.

**Fix.** Each of those functions is called through one that clears the registers. No other function of `libmpi` uses wide registers without that instruction.

**Cost.** One instruction for each hash. One rank of that model took 5.1 s before, and 1.6 s unprotected.

**Test.** `Checksum.LeavesTheUpperHalvesOfTheVectorRegistersUnused`, which asks the processor.
