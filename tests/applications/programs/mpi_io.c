/* Usage: mpi_io collective|independent STEP_COUNT
 * Extends a file with strided writes. After each step a rank reads its neighbour's columns, without a sync. */
#include "common.h"

static void select_columns(MPI_File file, int step, int owner) {
    int sizes[] = {ROW_COUNT, rank_count * COLUMN_COUNT}, counts[] = {ROW_COUNT, COLUMN_COUNT};
    int starts[] = {0, owner * COLUMN_COUNT};
    MPI_Datatype columns;
    MPI_Type_create_subarray(2, sizes, counts, starts, MPI_ORDER_C, MPI_DOUBLE, &columns);
    MPI_Type_commit(&columns);
    MPI_File_set_view(file, (MPI_Offset)step * rank_count * sizeof block, MPI_DOUBLE, columns, "native", MPI_INFO_NULL);
    MPI_Type_free(&columns);
}

int main(int argc, char **argv) {
    start_program(argc, argv, 2);
    int neighbour = (rank + 1) % rank_count;
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    for (int step = 0; step < step_count; step++) {
        fill_block(step);
        select_columns(file, step, rank);
        (is_collective ? MPI_File_write_all : MPI_File_write)(file, block, BLOCK_LENGTH, MPI_DOUBLE, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        select_columns(file, step, neighbour);
        (is_collective ? MPI_File_read_all : MPI_File_read)(file, block, BLOCK_LENGTH, MPI_DOUBLE, MPI_STATUS_IGNORE);
        verify_block(step, neighbour);
    }
    MPI_Offset size;
    MPI_File_get_size(file, &size);
    REQUIRE(size == (MPI_Offset)step_count * rank_count * (MPI_Offset)sizeof block);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_set_size(file, size - 1000);
    MPI_File_sync(file);
    MPI_File_close(&file);
    return MPI_Finalize();
}
