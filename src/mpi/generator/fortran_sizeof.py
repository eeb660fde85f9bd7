"""Renders MPI_Sizeof for binaries that were built with other libraries' Fortran modules.

It is a generic name there, and a binary calls the specific procedure for its argument's type and rank.
"""

# By the names that both libraries give to kinds. A complex kind is named for the bits of one part.
SIZES = {"character": 1, "logical": 4, **{f"int{bits}": bits // 8 for bits in (8, 16, 32, 64)},
         **{f"real{bits}": bits // 8 for bits in (32, 64, 128)},
         **{f"complex{bits}": bits // 4 for bits in (32, 64, 128)}}
# In MPICH's module `mpi`.
ABBREVIATED_SIZES = {"ch": 1, "l": 4, "i": 4, "i1": 1, "i2": 2, "i8": 8, "r": 4, "d": 8, "cx": 8,
                     "ch1": 1, "l4": 4, "i4": 4, "r4": 4, "r8": 8, "cx8": 8, "cx16": 16}


def definitions(sizes_by_symbol):
    first_with = {}
    for symbol, size in sizes_by_symbol.items():
        first = first_with.setdefault(size, symbol)
        if symbol == first:
            yield (f'extern "C" void {symbol}(const void*, int* size, int* ierror) {{\n'
                   f"  *size = {size};\n  if (ierror != nullptr) *ierror = MPI_SUCCESS;\n}}\n")
        else:
            yield f'extern "C" [[gnu::alias("{first}")]] decltype({first}) {symbol};\n'


def for_mpich():
    return definitions(
        {f"__mpi_sizeofs_MOD_mpi_sizeof_{kind}{rank}": size for kind, size in ABBREVIATED_SIZES.items() for rank in ("", "v")}
        | {f"__mpi_f08_types_MOD_mpi_sizeof_{'x' * kind[-1].isdigit()}{kind}": size for kind, size in SIZES.items()})


def for_open_mpi():
    ranks = ["scalar", *(f"r{rank}" for rank in range(1, 16))]
    return definitions({f"{prefix}_sizeof_{kind}_{rank}_": size
                        for prefix in ("mpi", "pmpi") for kind, size in SIZES.items() for rank in ranks})
