/* Usage: pnetcdf collective|independent STEP_COUNT FILE
 * Appends one record per step. Then each rank reopens the file and verifies its neighbour's columns. */
#include <pnetcdf.h>

#include "common.h"

#define CHECK(call) REQUIRE((call) == NC_NOERR)

int main(int argc, char **argv) {
    start_program(argc, argv, 3);
    static const char TIME_UNITS[] = "days since 2000-01-01";
    int file, dimensions[3], time, temperature, neighbour = (rank + 1) % rank_count;
    MPI_Offset counts[] = {1, ROW_COUNT, COLUMN_COUNT};
    CHECK(ncmpi_create(MPI_COMM_WORLD, argv[3], NC_CLOBBER | NC_64BIT_OFFSET, MPI_INFO_NULL, &file));
    CHECK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
    CHECK(ncmpi_def_dim(file, "y", ROW_COUNT, &dimensions[1]));
    CHECK(ncmpi_def_dim(file, "x", rank_count * COLUMN_COUNT, &dimensions[2]));
    CHECK(ncmpi_def_var(file, "time", NC_INT, 1, dimensions, &time));
    CHECK(ncmpi_put_att_text(file, time, "units", strlen(TIME_UNITS), TIME_UNITS));
    CHECK(ncmpi_def_var(file, "temperature", NC_DOUBLE, 3, dimensions, &temperature));
    CHECK(ncmpi_enddef(file));
    if (!is_collective) CHECK(ncmpi_begin_indep_data(file));
    for (int step = 0; step < step_count; step++) {
        MPI_Offset starts[] = {step, 0, rank * COLUMN_COUNT};
        fill_block(step);
        CHECK((is_collective ? ncmpi_put_var1_int_all : ncmpi_put_var1_int)(file, time, starts, &step));
        CHECK((is_collective ? ncmpi_put_vara_double_all : ncmpi_put_vara_double)(file, temperature, starts, counts, block));
    }
    CHECK(ncmpi_close(file));
    MPI_Barrier(MPI_COMM_WORLD);

    CHECK(ncmpi_open(MPI_COMM_WORLD, argv[3], NC_NOWRITE, MPI_INFO_NULL, &file));
    for (int step = 0; step < step_count; step++) {
        MPI_Offset starts[] = {step, 0, neighbour * COLUMN_COUNT};
        CHECK(ncmpi_get_vara_double_all(file, temperature, starts, counts, block));
        verify_block(step, neighbour);
    }
    CHECK(ncmpi_close(file));
    return MPI_Finalize();
}
