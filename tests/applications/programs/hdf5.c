/* Usage: hdf5 collective|independent STEP_COUNT FILE
 * Extends a chunked dataset step by step. Then each rank reopens the file and verifies its neighbour's columns. */
#include <hdf5.h>

#include "common.h"

static void transfer_block(hid_t dataset, int step, int owner, int writes) {
    hsize_t starts[] = {step, 0, owner * COLUMN_COUNT}, counts[] = {1, ROW_COUNT, COLUMN_COUNT};
    hid_t memory = H5Screate_simple(3, counts, NULL), space = H5Dget_space(dataset);
    hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
    H5Sselect_hyperslab(space, H5S_SELECT_SET, starts, NULL, counts, NULL);
    H5Pset_dxpl_mpio(transfer, is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT);
    if (writes) {
        REQUIRE(H5Dwrite(dataset, H5T_NATIVE_DOUBLE, memory, space, transfer, block) >= 0);
    } else {
        REQUIRE(H5Dread(dataset, H5T_NATIVE_DOUBLE, memory, space, transfer, block) >= 0);
    }
    H5Pclose(transfer);
    H5Sclose(space);
    H5Sclose(memory);
}

int main(int argc, char **argv) {
    start_program(argc, argv, 3);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hsize_t sizes[] = {1, ROW_COUNT, rank_count * COLUMN_COUNT}, max_sizes[] = {H5S_UNLIMITED, sizes[1], sizes[2]};
    H5Pset_chunk(creation, 3, sizes);
    /* Without timestamps the file's bytes are reproducible. */
    H5Pset_obj_track_times(creation, 0);
    hid_t file = H5Fcreate(argv[3], H5F_ACC_EXCL, H5P_DEFAULT, access), space = H5Screate_simple(3, sizes, max_sizes);
    hid_t dataset = H5Dcreate2(file, "temperature", H5T_IEEE_F64LE, space, H5P_DEFAULT, creation, H5P_DEFAULT);
    REQUIRE(dataset >= 0);
    for (int step = 0; step < step_count; step++) {
        sizes[0] = step + 1;
        REQUIRE(H5Dset_extent(dataset, sizes) >= 0);
        fill_block(step);
        transfer_block(dataset, step, rank, 1);
    }
    REQUIRE(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0);
    MPI_Barrier(MPI_COMM_WORLD);

    file = H5Fopen(argv[3], H5F_ACC_RDONLY, access);
    dataset = H5Dopen2(file, "temperature", H5P_DEFAULT);
    for (int step = 0; step < step_count; step++) {
        transfer_block(dataset, step, (rank + 1) % rank_count, 0);
        verify_block(step, (rank + 1) % rank_count);
    }
    REQUIRE(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0);
    H5Sclose(space);
    H5Pclose(creation);
    H5Pclose(access);
    return MPI_Finalize();
}
