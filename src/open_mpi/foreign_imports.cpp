// A program with Open MPI's folder in DT_RPATH gets Open MPI's own libmpi_mpifh, which then finds
// this library. The dynamic linker binds that one's references to data at once, and would stop the
// process before the preloaded library could execute it again with ours alone. Nothing uses them.
extern "C" {
int mpi_conversion_fn_null_, mpi_fortran_argv_null_, mpi_fortran_argvs_null_,
    ompi_errcode_intern_lastused, ompi_errcodes_intern, ompi_mpi_param_check, ompi_mpi_state,
    ompi_registered_datareps, ompi_status_empty;
}
