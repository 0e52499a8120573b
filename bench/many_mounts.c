// Starts one process on each of many mounts at the same time, and prints how long their calls on one shared file took.

#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const char USAGE[] =
    "usage: many_mounts ACTION NAME START_TIME FIRST_RANK MOUNT...\n"
    "  write, write-rdwr  each rank creates or opens NAME and writes its record of 47,008 bytes\n"
    "  verify             each rank reads its record\n"
    "  prepare, read      each rank writes or reads the same 64 KiB\n"
    "START_TIME is in seconds since the epoch. Give each machine its own range of ranks.";

enum { RECORD_SIZE = 47008, INPUT_SIZE = 65536 };
enum { OPEN, TRANSFER, CLOSE, TOTAL, PHASE_COUNT };
static const char *const PHASE_NAMES[PHASE_COUNT] = {"open", "transfer", "close", "total"};

static const struct action {
    const char *name;
    int flags;
    bool has_records;
} ACTIONS[] = {
    {"write", O_WRONLY | O_CREAT, true},    {"write-rdwr", O_RDWR | O_CREAT, true}, {"verify", O_RDONLY, true},
    {"prepare", O_WRONLY | O_CREAT, false}, {"read", O_RDONLY, false},
};

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static const struct action *find_action(const char *name) {
    for (size_t index = 0; index < sizeof ACTIONS / sizeof *ACTIONS; index++)
        if (strcmp(ACTIONS[index].name, name) == 0) return &ACTIONS[index];
    errx(1, "%s", USAGE);
}

static void run_rank(const struct action *action, const char *path, long rank, time_t start_time, double *seconds) {
    static unsigned char expected[INPUT_SIZE], actual[INPUT_SIZE];
    ssize_t length = action->has_records ? RECORD_SIZE : INPUT_SIZE;
    off_t offset = action->has_records ? rank * RECORD_SIZE : 0;
    for (ssize_t index = 0; index < length; index++) expected[index] = (offset + index) % 251 + 1;
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){.tv_sec = start_time}, NULL);

    double open_time = get_time();
    int descriptor = open(path, action->flags, 0644);
    if (descriptor < 0) err(1, "cannot open %s", path);
    double transfer_time = get_time();
    bool reads = action->flags == O_RDONLY;
    if ((reads ? pread(descriptor, actual, length, offset) : pwrite(descriptor, expected, length, offset)) != length)
        err(1, "cannot transfer %zd bytes of %s", length, path);
    double close_time = get_time();
    if (close(descriptor) != 0) err(1, "cannot close %s", path);
    double end_time = get_time();

    if (reads && memcmp(actual, expected, length) != 0) errx(1, "%s has wrong bytes for rank %ld", path, rank);
    seconds[OPEN] = transfer_time - open_time;
    seconds[TRANSFER] = close_time - transfer_time;
    seconds[CLOSE] = end_time - close_time;
    seconds[TOTAL] = end_time - open_time;
}

static int compare_phase(const void *first, const void *second, void *phase) {
    double difference = ((const double *)first)[*(int *)phase] - ((const double *)second)[*(int *)phase];
    return (difference > 0) - (difference < 0);
}

int main(int argument_count, char **arguments) {
    if (argument_count < 6) errx(1, "%s", USAGE);
    const struct action *action = find_action(arguments[1]);
    int mount_count = argument_count - 5, failure_count = 0;
    double(*seconds)[PHASE_COUNT] =
        mmap(NULL, mount_count * sizeof *seconds, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (seconds == MAP_FAILED) err(1, "cannot allocate the results");
    for (int index = 0; index < mount_count; index++) {
        pid_t child = fork();
        if (child < 0) err(1, "cannot start a process");
        if (child > 0) continue;
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/%s", arguments[5 + index], arguments[2]);
        run_rank(action, path, atol(arguments[4]) + index, atol(arguments[3]), seconds[index]);
        return 0;
    }
    for (int status; wait(&status) > 0;) failure_count += status != 0;

    printf("{\"action\": \"%s\", \"mounts\": %d, \"failures\": %d", action->name, mount_count, failure_count);
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
        qsort_r(seconds, mount_count, sizeof *seconds, compare_phase, &phase);
        printf(", \"%s\": {\"median\": %.3f, \"max\": %.3f}", PHASE_NAMES[phase], seconds[mount_count / 2][phase],
               seconds[mount_count - 1][phase]);
    }
    puts("}");
    return failure_count > 0;
}
