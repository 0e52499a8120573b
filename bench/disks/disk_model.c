/* disk_model fifo|reordering COUNTER_FILE MOUNT_FILE
 *
 * Serves an image in memory with the timing of a hard disk, for a loop device. README.md describes both models.
 * Build: gcc -O2 -o disk_model disk_model.c $(pkg-config --cflags --libs fuse3) -lm
 */
#define FUSE_USE_VERSION 312
#include <fuse.h>
#include <math.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const double READ_AHEAD_S = 0.004;
static double seek_s, flush_s, bytes_per_s;
static off_t image_size, head_offset;
static bool is_reordering;
/* The time at which the disk finishes the work that it has begun. */
static double idle_time;
static struct {
    double seek_count, flush_count, written_bytes, read_bytes, busy_s, seek_s, flush_s;
} *counters;
static FILE *trace_file;

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void sleep_until(double deadline) {
    double duration_s = deadline - get_time();
    if (duration_s > 0) usleep(duration_s * 1e6);
}

static void add_busy_time(double start_time, double duration_s) {
    idle_time = fmax(idle_time, start_time) + duration_s;
    counters->busy_s += duration_s;
}

/* Logs the work that the last add_busy_time() has added, in Unix time. */
static void trace_request(const char *kind, off_t offset, size_t size, double duration_s) {
    if (!trace_file) return;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    double end_time = now.tv_sec + now.tv_nsec / 1e9 + idle_time - get_time();
    fprintf(trace_file, "%.6f %.6f %s %jd %zu\n", end_time - duration_s, end_time, kind, (intmax_t)offset, size);
}

/* The FIFO model, which runs on one thread. */

static const double FIFO_WRITE_CACHE_S = 0.032;
static bool is_dirty;

static void transfer_in_order(off_t offset, size_t size, bool is_write) {
    double delay_s = offset < head_offset ? seek_s : fmin(seek_s, (offset - head_offset) / bytes_per_s);
    counters->seek_count += delay_s == seek_s;
    add_busy_time(get_time() - (delay_s || is_write ? 0 : READ_AHEAD_S), delay_s + size / bytes_per_s);
    counters->seek_s += delay_s;
    trace_request(is_write ? "write" : "read", offset, size, delay_s + size / bytes_per_s);
    head_offset = offset + size;
    *(is_write ? &counters->written_bytes : &counters->read_bytes) += size;
    is_dirty |= is_write;
    sleep_until(idle_time - (is_write ? FIFO_WRITE_CACHE_S : 0));
}

static void flush_in_order(void) {
    if (!is_dirty) return;
    is_dirty = false;
    counters->flush_count++;
    counters->flush_s += flush_s;
    add_busy_time(get_time(), flush_s);
    trace_request("flush", 0, 0, flush_s);
    sleep_until(idle_time);
}

/* The reordering model. One thread moves the head, and each request has a thread that waits for it. */

enum { QUEUE_DEPTH = 32, MAX_CACHED_WRITE_COUNT = 1024, WRITE_CACHE_BYTES = 32 << 20 };
static const double ROTATION_S = 60.0 / 7200, MIN_SEEK_S = 0.001, MAX_QUEUE_TIME_S = 0.5;

/* The head frees a write, and the reader frees a read. */
struct request {
    off_t offset;
    size_t size;
    double arrival_time;
    bool is_write, is_complete;
    struct request *next;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_request = PTHREAD_COND_INITIALIZER, has_completion = PTHREAD_COND_INITIALIZER;
/* In the order of arrival. A request stays here during its transfer. */
static struct request *queue;
static size_t cached_bytes, cached_write_count;

/* Returns the time at which the head can begin the transfer of `request`. */
static double compute_transfer_time(const struct request *request) {
    double track_bytes = ROTATION_S * bytes_per_s, distance = fabs((double)(request->offset - head_offset));
    double start_time = fmax(idle_time, request->arrival_time);
    if (distance == 0 && !request->is_write) return fmax(idle_time, request->arrival_time - READ_AHEAD_S);
    if (distance == 0 && start_time == idle_time) return idle_time;
    /* The mean square root of the distance between two random positions is 8/15. */
    if (distance > track_bytes) start_time += MIN_SEEK_S + (seek_s - MIN_SEEK_S) * 15 / 8 * sqrt(distance / image_size);
    double rotation_count = (request->offset - head_offset) / track_bytes - (start_time - idle_time) / ROTATION_S;
    return start_time + (rotation_count - floor(rotation_count)) * ROTATION_S;
}

static struct request *select_request(void) {
    struct request *best = queue;
    /* A request that has waited too long goes first, unless the head can continue without a seek. */
    bool is_overdue = queue->arrival_time + MAX_QUEUE_TIME_S < idle_time;
    for (struct request *request = queue->next; request; request = request->next) {
        bool is_adjacent = request->offset == head_offset && queue->arrival_time + 2 * MAX_QUEUE_TIME_S > idle_time;
        if ((!is_overdue || is_adjacent) && compute_transfer_time(request) < compute_transfer_time(best)) best = request;
    }
    return best;
}

static void *move_head(void *unused) {
    pthread_mutex_lock(&lock);
    for (;;) {
        while (!queue) pthread_cond_wait(&has_request, &lock);
        struct request *request = select_request(), **link = &queue;
        double transfer_time = compute_transfer_time(request);
        double start_time = fmin(transfer_time, fmax(idle_time, request->arrival_time));
        counters->seek_count += request->offset != head_offset;
        *(request->is_write ? &counters->written_bytes : &counters->read_bytes) += request->size;
        add_busy_time(start_time, transfer_time - start_time + request->size / bytes_per_s);
        counters->seek_s += transfer_time - start_time;
        trace_request(request->is_write ? "write" : "read", request->offset, request->size, idle_time - start_time);
        head_offset = request->offset + request->size;
        pthread_mutex_unlock(&lock);
        sleep_until(idle_time);
        pthread_mutex_lock(&lock);
        while (*link != request) link = &(*link)->next;
        *link = request->next;
        request->is_complete = true;
        if (request->is_write) {
            cached_bytes -= request->size, cached_write_count--;
            free(request);
        }
        pthread_cond_broadcast(&has_completion);
    }
    return unused;
}

static void transfer_reordered(off_t offset, size_t size, bool is_write) {
    struct request *request = malloc(sizeof *request), **link = &queue;
    if (!request) abort();
    pthread_mutex_lock(&lock);
    while (is_write && (cached_bytes >= WRITE_CACHE_BYTES || cached_write_count >= MAX_CACHED_WRITE_COUNT))
        pthread_cond_wait(&has_completion, &lock);
    *request = (struct request){.offset = offset, .size = size, .arrival_time = get_time(), .is_write = is_write};
    while (*link) link = &(*link)->next;
    *link = request;
    pthread_cond_signal(&has_request);
    if (is_write) {
        cached_bytes += size, cached_write_count++;
        is_dirty = true;
    } else {
        while (!request->is_complete) pthread_cond_wait(&has_completion, &lock);
        free(request);
    }
    pthread_mutex_unlock(&lock);
}

static bool has_write_before(double time) {
    for (struct request *request = queue; request; request = request->next)
        if (request->is_write && request->arrival_time <= time) return true;
    return false;
}

static void flush_reordered(void) {
    pthread_mutex_lock(&lock);
    counters->flush_count += is_dirty;
    is_dirty = false;
    for (double time = get_time(); has_write_before(time);) pthread_cond_wait(&has_completion, &lock);
    pthread_mutex_unlock(&lock);
}

/* The content. A first access to a huge page can take a virtual machine as long as the disk's transfer of it, so
 * chunks come in order from memory whose start is populated in advance. */

enum { CHUNK_BYTES = 2 << 20 };
static char *unused_memory, **chunks;
static pthread_mutex_t chunk_lock = PTHREAD_MUTEX_INITIALIZER;

static void copy_bytes(char *buffer, size_t size, off_t offset, bool is_write) {
    for (size_t length; size; buffer += length, offset += length, size -= length) {
        size_t index = offset / CHUNK_BYTES, start = offset % CHUNK_BYTES;
        length = size < CHUNK_BYTES - start ? size : CHUNK_BYTES - start;
        pthread_mutex_lock(&chunk_lock);
        /* mkfs zeroes the whole journal, which would take gigabytes on a dense cluster. */
        bool needs_chunk = is_write && !chunks[index] && (buffer[0] || memcmp(buffer, buffer + 1, length - 1));
        if (needs_chunk) chunks[index] = unused_memory, unused_memory += CHUNK_BYTES;
        char *chunk = chunks[index];
        pthread_mutex_unlock(&chunk_lock);
        if (chunk) memcpy(is_write ? chunk + start : buffer, is_write ? buffer : chunk + start, length);
        else if (!is_write) memset(buffer, 0, length);
    }
}

/* The file. */

static int read_image(const char *path, char *buffer, size_t size, off_t offset, struct fuse_file_info *file) {
    copy_bytes(buffer, size, offset, false);
    (is_reordering ? transfer_reordered : transfer_in_order)(offset, size, false);
    return size;
}

static int write_image(const char *path, const char *buffer, size_t size, off_t offset, struct fuse_file_info *file) {
    copy_bytes((char *)buffer, size, offset, true);
    (is_reordering ? transfer_reordered : transfer_in_order)(offset, size, true);
    return size;
}

static int flush_image(const char *path, int is_data_only, struct fuse_file_info *file) {
    (is_reordering ? flush_reordered : flush_in_order)();
    return 0;
}

static int get_attributes(const char *path, struct stat *attributes, struct fuse_file_info *file) {
    *attributes = (struct stat){.st_mode = S_IFREG | 0600, .st_nlink = 1, .st_size = image_size};
    return 0;
}

static int open_image(const char *path, struct fuse_file_info *file) {
    file->direct_io = 1;
    return 0;
}

static void *start_disk(struct fuse_conn_info *connection, struct fuse_config *configuration) {
    pthread_t thread;
    if (!is_reordering) return NULL;
    connection->max_background = connection->congestion_threshold = QUEUE_DEPTH;
    if (pthread_create(&thread, NULL, move_head, NULL)) abort();
    return NULL;
}

static double get_setting(const char *name, double default_value) {
    return getenv(name) ? atof(getenv(name)) : default_value;
}

int main(int argument_count, char **arguments) {
    is_reordering = argument_count == 4 && !strcmp(arguments[1], "reordering");
    if (argument_count != 4 || (!is_reordering && strcmp(arguments[1], "fifo"))) {
        fputs("usage: disk_model fifo|reordering COUNTER_FILE MOUNT_FILE\n", stderr);
        return 1;
    }
    seek_s = get_setting("SEEK_MS", 8) / 1e3, flush_s = get_setting("FLUSH_MS", 8) / 1e3;
    bytes_per_s = get_setting("DISK_MB_S", 250) * 1e6, image_size = get_setting("DISK_GIB", 8) * (1 << 30);
    int descriptor = open(arguments[2], O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (descriptor < 0 || ftruncate(descriptor, sizeof *counters)) return perror(arguments[2]), 1;
    counters = mmap(NULL, sizeof *counters, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (getenv("TRACE_FILE") && !(trace_file = fopen(getenv("TRACE_FILE"), "w"))) return perror(getenv("TRACE_FILE")), 1;
    size_t chunk_count = image_size / CHUNK_BYTES + 1, memory_bytes = chunk_count * CHUNK_BYTES;
    chunks = calloc(chunk_count, sizeof *chunks);
    unused_memory = mmap(NULL, memory_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (counters == MAP_FAILED || unused_memory == MAP_FAILED || !chunks) return perror("mmap"), 1;
    /* Page faults would take CPU time from the system under test. */
    madvise(unused_memory, memory_bytes, MADV_HUGEPAGE);
    memset(unused_memory, 0, fmin(memory_bytes, get_setting("POPULATED_MIB", 0) * (1 << 20)));
    struct fuse_operations operations = {.init = start_disk, .getattr = get_attributes, .open = open_image,
                                         .read = read_image, .write = write_image, .fsync = flush_image};
    char *fuse_arguments[] = {arguments[0], "-f", is_reordering ? "-omax_threads=64,max_idle_threads=64" : "-s", arguments[3]};
    return fuse_main(4, fuse_arguments, &operations, NULL);
}
