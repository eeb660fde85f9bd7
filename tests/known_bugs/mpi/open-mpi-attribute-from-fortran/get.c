#include <mpi.h>
#include <stdio.h>

void get_(const int* key) {
  MPI_Aint* value;
  int found;
  MPI_Comm_get_attr(MPI_COMM_WORLD, *key, &value, &found);
  if ((MPI_Aint)value == 42)
    puts("C got the number 42 in place of a pointer to it");
  else
    printf("C got a pointer to %ld\n", (long)*value);
}
