// A diffusion model in which each rank writes its own tile with netCDF-4, as MOM and ROMS can: a
// record in a compressed history file every 20 steps, and a new restart file every 200.
// Usage: tiles STEPS
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { rows = 128, columns = 128, field_count = 6, layers = 8 };

static float fields[field_count][layers][rows + 2][columns];
static float scratch[rows + 2][columns];

static void check(int status) {
  if (status == NC_NOERR) return;
  fprintf(stderr, "tiles: %s\n", nc_strerror(status));
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// The variables get the ids from 0 on.
static int create(const char* kind, int number, int rank) {
  char name[64];
  int file = 0;
  int dimensions[3];
  snprintf(name, sizeof name, "%s.%05d.%04d.nc", kind, number, rank);
  check(nc_create(name, NC_NETCDF4, &file));
  check(nc_def_dim(file, "record", NC_UNLIMITED, &dimensions[0]));
  check(nc_def_dim(file, "y", rows, &dimensions[1]));
  check(nc_def_dim(file, "x", columns, &dimensions[2]));
  for (int field = 0, variable = 0; field < field_count; ++field) {
    snprintf(name, sizeof name, "tracer%d", field);
    check(nc_def_var(file, name, NC_FLOAT, 3, dimensions, &variable));
    if (strcmp(kind, "history") == 0) check(nc_def_var_deflate(file, variable, 1, 1, 1));
    check(nc_put_att_text(file, variable, "units", 6, "kg m-3"));
  }
  return file;
}

static void put(int file, size_t record, int layer) {
  const size_t start[] = {record, 0, 0};
  const size_t count[] = {1, rows, columns};
  for (int field = 0; field < field_count; ++field)
    check(nc_put_vara_float(file, field, start, count, fields[field][layer][1]));
}

static void diffuse(float (*plane)[columns], int above, int below) {
  MPI_Sendrecv(plane[1], columns, MPI_FLOAT, above, 0, plane[rows + 1], columns, MPI_FLOAT, below,
               0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Sendrecv(plane[rows], columns, MPI_FLOAT, below, 0, plane[0], columns, MPI_FLOAT, above, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  memcpy(scratch, plane, sizeof scratch);
  for (int y = 1; y <= rows; ++y) {
    for (int x = 1; x < columns - 1; ++x)
      plane[y][x] =
          (scratch[y - 1][x] + scratch[y + 1][x] + scratch[y][x - 1] + scratch[y][x + 1]) / 4;
  }
}

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  float* const values = &fields[0][0][0][0];
  for (size_t index = 0; index < sizeof fields / sizeof(float); ++index)
    values[index] = (float)((index * 7919 + rank) % 1009);

  const int history = create("history", 0, rank);
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    for (int plane = 0; plane < field_count * layers; ++plane)
      diffuse(fields[plane / layers][plane % layers], (rank + size - 1) % size, (rank + 1) % size);
    if (step % 20 != 0) continue;
    put(history, step / 20 - 1, 0);
    check(nc_sync(history));
    if (step % 200 != 0) continue;
    const int restart = create("restart", step, rank);
    for (int layer = 0; layer < layers; ++layer) put(restart, layer, layer);
    check(nc_close(restart));
  }
  check(nc_close(history));
  MPI_Finalize();
}
