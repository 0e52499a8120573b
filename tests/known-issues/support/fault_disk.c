// Serves one in-memory file, "disk", as the backing file of a loop device, with a volatile write cache and injectable faults.
// Usage: fault_disk SIZE_BYTES CONTROL MOUNT_POINT. The first byte of CONTROL is one of the modes below.
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

// POWERED_OFF fails all requests, and discards a random half of the blocks that were written since the last flush.
// HUNG_FROM_NEXT_READ becomes HUNG at the next read, like a drive that stops responding on a bad sector.
// SEEKING is a healthy hard disk: a read that does not continue the previous one takes SEEK_MICROSECONDS.
enum { HEALTHY, HUNG, FAILING, POWERED_OFF, HUNG_FROM_NEXT_READ, FAILING_READS, SEEKING };
enum { BLOCK_BYTES = 4096, MAX_HANG_SECONDS = 120, SEEK_MICROSECONDS = 8000 };

struct undo_entry { size_t index; char *content; };
static char *image, *is_dirty;
static struct undo_entry *undo_log;
static size_t image_size, undo_count;
static off_t read_end;
static volatile char *mode;

static void end_undo_log(int loses_writes) {
    while (undo_count) {
        struct undo_entry entry = undo_log[--undo_count];
        if (loses_writes && rand() % 2) memcpy(image + entry.index * BLOCK_BYTES, entry.content, BLOCK_BYTES);
        is_dirty[entry.index] = 0;
        free(entry.content);
    }
}

static int apply_fault(void) {
    for (time_t start_time = time(NULL); *mode == HUNG; usleep(5000))
        if (time(NULL) - start_time > MAX_HANG_SECONDS) *mode = FAILING;
    if (*mode == POWERED_OFF) end_undo_log(1);
    return *mode == FAILING || *mode == POWERED_OFF ? -EIO : 0;
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *info) {
    status->st_mode = strcmp(path, "/") ? S_IFREG | 0600 : S_IFDIR | 0700;
    status->st_size = image_size;
    status->st_nlink = 1;
    return 0;
}

static int open_file(const char *path, struct fuse_file_info *info) {
    info->direct_io = 1;
    return 0;
}

static int read_range(const char *path, char *buffer, size_t length, off_t offset, struct fuse_file_info *info) {
    if (*mode == HUNG_FROM_NEXT_READ) *mode = HUNG;
    if (*mode == FAILING_READS) return -EIO;
    if (*mode == SEEKING && offset != read_end) usleep(SEEK_MICROSECONDS);
    read_end = offset + length;
    if (apply_fault() || offset + length > image_size) return -EIO;
    memcpy(buffer, image + offset, length);
    return length;
}

static int write_range(const char *path, const char *buffer, size_t length, off_t offset, struct fuse_file_info *info) {
    if (apply_fault() || offset + length > image_size) return -EIO;
    for (size_t index = offset / BLOCK_BYTES; index * BLOCK_BYTES < offset + length; index++) {
        if (is_dirty[index]) continue;
        is_dirty[index] = 1;
        undo_log[undo_count++] = (struct undo_entry){index, memcpy(malloc(BLOCK_BYTES), image + index * BLOCK_BYTES, BLOCK_BYTES)};
    }
    memcpy(image + offset, buffer, length);
    return length;
}

static int flush_cache(const char *path, int is_data_only, struct fuse_file_info *info) {
    if (apply_fault()) return -EIO;
    end_undo_log(0);
    return 0;
}

int main(int argument_count, char **arguments) {
    image_size = strtoull(arguments[1], NULL, 10);
    image = mmap(NULL, image_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    is_dirty = calloc(image_size / BLOCK_BYTES, 1);
    undo_log = calloc(image_size / BLOCK_BYTES, sizeof *undo_log);
    mode = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[2], O_RDWR), 0);
    srand(getpid());
    struct fuse_operations operations = {
        .getattr = get_attributes, .open = open_file, .read = read_range, .write = write_range, .fsync = flush_cache};
    return fuse_main(4, ((char *[]){arguments[0], "-f", "-s", arguments[3]}), &operations, NULL);
}
