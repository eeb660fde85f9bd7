/* Programs written for other MPI libraries look here for the fault-tolerance calls. Ours are in
 * mpi.h, under both their MPIX_ and their MPI_ names. */
#ifndef TOCSIN_MPI_EXT_H
#define TOCSIN_MPI_EXT_H

#include "mpi.h"

#endif
