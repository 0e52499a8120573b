/* A restartable model of heat diffusion on a periodic grid, with MPI-IO.
 *
 *     mpicc -O2 -o heat_model heat_model.c
 *     mpirun -np 4 ./heat_model /mnt/scratch/run 100
 *     mpirun -np 6 ./heat_model /mnt/scratch/run 200    # continues at step 100
 *
 * Every OUTPUT_INTERVAL steps it adds the field to NAME.history and replaces NAME.checkpoint. The files do not
 * depend on the rank count or on restarts. */
#include <errno.h>
#include <limits.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { ROW_COUNT = 240, COLUMN_COUNT = 481, OUTPUT_INTERVAL = 10, CHECKPOINT_VERSION = 1 };

typedef double Row[COLUMN_COUNT];

/* Precedes the field in a checkpoint. */
typedef struct {
    int64_t version, step;
} Header;

static int rank, rank_count, first_row, local_row_count;
/* Rows 0 and local_row_count + 1 are copies of the neighbours' rows. */
static Row field[ROW_COUNT + 2], next_field[ROW_COUNT + 2];
static char checkpoint_path[PATH_MAX], partial_path[PATH_MAX], history_path[PATH_MAX];

static void abort_model(const char *subject, const char *reason) {
    fprintf(stderr, "heat_model: %s: %s\n", subject, reason);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void advance_field(void) {
    int previous = (rank + rank_count - 1) % rank_count, next = (rank + 1) % rank_count;
    MPI_Sendrecv(field[1], COLUMN_COUNT, MPI_DOUBLE, previous, 0, field[local_row_count + 1], COLUMN_COUNT,
                 MPI_DOUBLE, next, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(field[local_row_count], COLUMN_COUNT, MPI_DOUBLE, next, 1, field[0], COLUMN_COUNT, MPI_DOUBLE,
                 previous, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int row = 1; row <= local_row_count; row++) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
            double sum = field[row - 1][column] + field[row + 1][column] + field[row][(column + 1) % COLUMN_COUNT] +
                         field[row][(column + COLUMN_COUNT - 1) % COLUMN_COUNT];
            next_field[row][column] = field[row][column] + 0.2 * (sum - 4 * field[row][column]);
        }
    }
    memcpy(field[1], next_field[1], local_row_count * sizeof(Row));
}

/* Writes the field at `offset`, and `header` at the start of the file unless it is NULL. */
static void write_field(const char *path, MPI_Offset offset, const Header *header) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (header && rank == 0) MPI_File_write_at(file, 0, header, sizeof *header, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_write_at_all(file, offset + first_row * sizeof(Row), field[1], local_row_count * COLUMN_COUNT,
                          MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    MPI_File_close(&file);
}

static void write_output(int64_t step) {
    write_field(history_path, (step / OUTPUT_INTERVAL - 1) * ROW_COUNT * sizeof(Row), NULL);
    write_field(partial_path, sizeof(Header), &(Header){CHECKPOINT_VERSION, step});
    /* A crash leaves the old checkpoint or the new one. */
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && rename(partial_path, checkpoint_path) != 0) abort_model(checkpoint_path, strerror(errno));
    MPI_Barrier(MPI_COMM_WORLD);
}

/* Loads the checkpoint, or the initial state if there is none. Returns its step. */
static int64_t load_state(void) {
    if (access(checkpoint_path, F_OK) != 0) {
        if (errno != ENOENT) abort_model(checkpoint_path, strerror(errno));
        for (int row = 0; row < local_row_count; row++) {
            for (int column = 0; column < COLUMN_COUNT; column++) {
                field[row + 1][column] = 250 + (first_row + row) * (column + 3) % 61;
            }
        }
        return 0;
    }
    MPI_File file;
    MPI_Offset size;
    Header header = {0};
    MPI_File_open(MPI_COMM_WORLD, checkpoint_path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_File_get_size(file, &size);
    MPI_File_read_at(file, 0, &header, sizeof header, MPI_BYTE, MPI_STATUS_IGNORE);
    if (header.version != CHECKPOINT_VERSION || size != sizeof header + ROW_COUNT * sizeof(Row)) {
        abort_model(checkpoint_path, "not a complete checkpoint of version 1");
    }
    MPI_File_read_at_all(file, sizeof header + first_row * sizeof(Row), field[1], local_row_count * COLUMN_COUNT,
                         MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    if (rank == 0) printf("restarting at step %lld\n", (long long)header.step);
    return header.step;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    if (argc != 3 || atoll(argv[2]) <= 0) abort_model("usage", "heat_model NAME LAST_STEP");
    if (rank_count > ROW_COUNT) abort_model("rank count", "it exceeds the row count of 240");
    snprintf(checkpoint_path, PATH_MAX, "%s.checkpoint", argv[1]);
    snprintf(partial_path, PATH_MAX, "%s.partial", argv[1]);
    snprintf(history_path, PATH_MAX, "%s.history", argv[1]);
    first_row = rank * ROW_COUNT / rank_count;
    local_row_count = (rank + 1) * ROW_COUNT / rank_count - first_row;

    for (int64_t step = load_state() + 1; step <= atoll(argv[2]); step++) {
        advance_field();
        if (step % OUTPUT_INTERVAL == 0) write_output(step);
    }
    return MPI_Finalize();
}
