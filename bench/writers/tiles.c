// A diffusion model in which each rank writes its own tile with netCDF-4, as MOM and ROMS can: a
// record in a compressed history file every 20 steps, and a new restart file every 200.
// With WITH_ADIOS2, all ranks write the same fields together, on that library's default settings.
// Usage: tiles STEPS
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { rows = 128, columns = 128, field_count = 6, layers = 8 };

static float fields[field_count][layers][rows + 2][columns];
static float scratch[rows + 2][columns];

#ifdef WITH_ADIOS2
#include <adios2_c.h>

typedef adios2_engine* File;
static adios2_io* io;
static adios2_variable* variables[field_count];

static void check(int status) {
  if (status != 0) MPI_Abort(MPI_COMM_WORLD, 1);
}

static File create(const char* kind, int number, int rank) {
  char name[64];
  if (io == NULL) {
    int size = 0;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    io = adios2_declare_io(adios2_init_mpi(MPI_COMM_WORLD), "tiles");
    const size_t shape[] = {size * rows, columns};
    const size_t start[] = {rank * rows, 0};
    const size_t count[] = {rows, columns};
    for (int field = 0; field < field_count; ++field) {
      snprintf(name, sizeof name, "tracer%d", field);
      variables[field] = adios2_define_variable(io, name, adios2_type_float, 2, shape, start, count,
                                                adios2_constant_dims_true);
    }
  }
  snprintf(name, sizeof name, "%s.%05d.bp", kind, number);
  return adios2_open(io, name, adios2_mode_write);
}

static void put(File file, size_t record, int layer) {
  adios2_step_status status;
  check(adios2_begin_step(file, adios2_step_mode_append, -1, &status));
  for (int field = 0; field < field_count; ++field)
    check(adios2_put(file, variables[field], fields[field][layer][1], adios2_mode_deferred));
  check(adios2_end_step(file));
}

static void flush(File file) {}  // The end of a step has written it.
static void finish(File file) { check(adios2_close(file)); }
#else
#include <netcdf.h>

typedef int File;

static void check(int status) {
  if (status == NC_NOERR) return;
  fprintf(stderr, "tiles: %s\n", nc_strerror(status));
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// The variables get the ids from 0 on.
static File create(const char* kind, int number, int rank) {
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

static void put(File file, size_t record, int layer) {
  const size_t start[] = {record, 0, 0};
  const size_t count[] = {1, rows, columns};
  for (int field = 0; field < field_count; ++field)
    check(nc_put_vara_float(file, field, start, count, fields[field][layer][1]));
}

static void flush(File file) { check(nc_sync(file)); }
static void finish(File file) { check(nc_close(file)); }
#endif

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

  const File history = create("history", 0, rank);
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    for (int plane = 0; plane < field_count * layers; ++plane)
      diffuse(fields[plane / layers][plane % layers], (rank + size - 1) % size, (rank + 1) % size);
    if (step % 20 != 0) continue;
    put(history, step / 20 - 1, 0);
    flush(history);
    if (step % 200 != 0) continue;
    const File restart = create("restart", step, rank);
    for (int layer = 0; layer < layers; ++layer) put(restart, layer, layer);
    finish(restart);
  }
  finish(history);
  MPI_Finalize();
}
