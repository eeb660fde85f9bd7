/* Reads one item of eight ints from a file that holds six. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int values[6] = {1, 2, 3, 4, 5, 6}, back[8] = {0}, elements, right = 0;
  MPI_Datatype row;
  MPI_Status status;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_INT, MPI_INT, argv[1], MPI_INFO_NULL);
  MPI_File_write(file, values, 6, MPI_INT, &status);
  MPI_Type_contiguous(8, MPI_INT, &row);
  MPI_Type_commit(&row);
  MPI_File_read_at(file, 0, back, 1, row, &status);
  MPI_Get_elements(&status, row, &elements);
  for (int i = 0; i < 6; ++i) right += back[i] == values[i];
  printf("%s: the status counts %d elements, and %d of 6 arrived\n", argv[1], elements, right);
  MPI_File_close(&file);
  MPI_Finalize();
  return elements != 6 || right != 6;
}
