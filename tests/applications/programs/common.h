/* What the parallel test programs share: the data, the arguments and error handling. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Each rank owns COLUMN_COUNT adjacent columns of every row, so the ranks' data is finely interleaved. */
enum { ROW_COUNT = 160, COLUMN_COUNT = 125, BLOCK_LENGTH = ROW_COUNT * COLUMN_COUNT };

#define REQUIRE(condition)                                                      \
    do {                                                                        \
        if (!(condition)) {                                                     \
            fprintf(stderr, "%s:%d: failed: %s\n", __FILE__, __LINE__, #condition); \
            MPI_Abort(MPI_COMM_WORLD, 1);                                       \
        }                                                                       \
    } while (0)

static int rank, rank_count, is_collective, step_count;
static double block[BLOCK_LENGTH];

/* The arguments start with "collective" or "independent", and the step count. */
static void start_program(int argc, char **argv, int expected_argument_count) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    REQUIRE(argc == 1 + expected_argument_count);
    is_collective = strcmp(argv[1], "collective") == 0;
    step_count = atoi(argv[2]);
}

static double compute_value(int step, int owner, int index) {
    return 1.0 + step * 1000.0 + owner * 10.0 + index / 7919.0;
}

static void fill_block(int step) {
    for (int index = 0; index < BLOCK_LENGTH; index++) block[index] = compute_value(step, rank, index);
}

static void verify_block(int step, int owner) {
    for (int index = 0; index < BLOCK_LENGTH; index++) REQUIRE(block[index] == compute_value(step, owner, index));
}
