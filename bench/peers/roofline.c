/* The least that a FUSE file system with two durable copies must do, as a limit for `checkpoint`.
 *
 * Build: gcc -O2 -pthread -o roofline roofline.c
 * Usage: roofline TRANSPORT DATA_DIRECTORY MOUNT_DIRECTORY...
 *
 * A write goes over loopback TCP to a primary, which forwards it to a backup. Both append it to a file and
 * flush that. Each connection has its own threads, so nothing queues and no thread hands work to another.
 * There is no TLS, checksum, index or ordering, and nothing can be read back. With DATA_DIRECTORY "-", writes
 * are discarded in the mount. TRANSPORT is shared, cloned, splice or io_uring (which needs fuse.enable_uring).
 * It runs until it is killed, after which the mounts must be unmounted.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/io_uring.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>
#include <unistd.h>

enum { MAX_WRITE_SIZE = 1 << 20, BUFFER_SIZE = MAX_WRITE_SIZE + 4096, THREAD_COUNT = 16, ENTRIES_PER_CPU = 3 };
/* From Linux 6.14, whose headers may not be installed. */
enum { PARALLEL_DIRECT_WRITES = 1 << 6, OVER_IO_URING = 1 << 9, URING_REGISTER = 1, URING_COMMIT_AND_FETCH = 2 };

struct uring_header {
    char in_out[128], operation[128];
    uint64_t flags, commit_id;
    uint32_t payload_size, padding;
    uint64_t reserved;
};

struct uring_command {
    uint64_t flags, commit_id;
    uint16_t queue_index;
};

static const char *transport, *data_directory;
static struct sockaddr_in addresses[2]; /* of the primary and the backup */
static int device;

static long check_result(long result, const char *call)
{
    if (result < 0)
        err(EXIT_FAILURE, "%s", call);
    return result;
}
#define CHECK(call) check_result(call, #call)

static bool is_transport(const char *name) { return !strcmp(transport, name); }

static void start_thread(void *(*run)(void *), long argument)
{
    if ((errno = pthread_create(&(pthread_t){0}, NULL, run, (void *)argument)))
        err(EXIT_FAILURE, "pthread_create");
}

static int disable_delay(int connection)
{
    CHECK(setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)));
    return connection;
}

static int connect_to_server(int server_index)
{
    int connection = CHECK(socket(AF_INET, SOCK_STREAM, 0));
    CHECK(connect(connection, (struct sockaddr *)&addresses[server_index], sizeof addresses[0]));
    return disable_delay(connection);
}

static void receive_bytes(int connection, void *buffer, size_t size)
{
    if (recv(connection, buffer, size, MSG_WAITALL) != (ssize_t)size)
        exit(EXIT_FAILURE);
}

static void send_record(int connection, void *data, uint32_t size)
{
    CHECK(writev(connection, (struct iovec[]){{&size, sizeof size}, {data, size}}, 2));
}

static bool is_primary;

static void *serve_connection(void *argument)
{
    int connection = (long)argument, backup = is_primary ? connect_to_server(1) : -1;
    int file = CHECK(open(data_directory, O_TMPFILE | O_WRONLY, 0600));
    char *data = malloc(MAX_WRITE_SIZE), acknowledgement = 0;
    for (uint32_t size;;) {
        receive_bytes(connection, &size, sizeof size);
        if (size > MAX_WRITE_SIZE)
            errx(EXIT_FAILURE, "size=%u exceeds %d", size, MAX_WRITE_SIZE);
        receive_bytes(connection, data, size);
        if (is_primary)
            send_record(backup, data, size);
        CHECK(write(file, data, size));
        CHECK(fdatasync(file));
        if (is_primary)
            receive_bytes(backup, &acknowledgement, 1);
        CHECK(write(connection, &acknowledgement, 1));
    }
}

static bool fork_child(void)
{
    return CHECK(fork()) == 0 && CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL)) == 0;
}

static void start_server(int server_index)
{
    struct sockaddr_in *address = &addresses[server_index];
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int listener = CHECK(socket(AF_INET, SOCK_STREAM, 0));
    CHECK(bind(listener, (struct sockaddr *)address, sizeof *address));
    CHECK(getsockname(listener, (struct sockaddr *)address, &(socklen_t){sizeof *address}));
    CHECK(listen(listener, SOMAXCONN));
    if (fork_child())
        for (is_primary = server_index == 0;;)
            start_thread(serve_connection, disable_delay(CHECK(accept(listener, NULL, NULL))));
}

/* The only file is huge, so that no write extends it. */
static struct fuse_attr get_attributes(uint64_t node)
{
    mode_t type = node == FUSE_ROOT_ID ? S_IFDIR : S_IFREG;
    return (struct fuse_attr){.ino = node, .mode = type | 0755, .nlink = 1, .size = 1ULL << 50};
}

/* Fills reply and returns its size, or a negative errno. data is that of a write. */
static int handle_request(const struct fuse_in_header *header, const void *arguments, void *data, void *reply)
{
    static _Thread_local int primary;
    struct fuse_entry_out entry = {.nodeid = 2, .attr = get_attributes(2)};
    struct fuse_open_out handle = {.open_flags = FOPEN_DIRECT_IO | PARALLEL_DIRECT_WRITES};
    switch (header->opcode) {
    case FUSE_WRITE: {
        uint32_t size = ((const struct fuse_write_in *)arguments)->size;
        if (data_directory) {
            primary = primary ? primary : connect_to_server(0);
            send_record(primary, data, size);
            receive_bytes(primary, &(char){0}, 1);
        }
        *(struct fuse_write_out *)reply = (struct fuse_write_out){.size = size};
        return sizeof(struct fuse_write_out);
    }
    case FUSE_LOOKUP:
        memcpy(reply, &entry, sizeof entry);
        return sizeof entry;
    case FUSE_OPEN:
        memcpy(reply, &handle, sizeof handle);
        return sizeof handle;
    case FUSE_GETATTR:
        *(struct fuse_attr_out *)reply = (struct fuse_attr_out){.attr = get_attributes(header->nodeid)};
        return sizeof(struct fuse_attr_out);
    case FUSE_FSYNC:
    case FUSE_RELEASE:
        return 0;
    default:
        return -ENOSYS;
    }
}

static struct fuse_out_header create_reply_header(uint64_t request_id, int result)
{
    return (struct fuse_out_header){sizeof(struct fuse_out_header) + (result > 0 ? result : 0),
                                    result < 0 ? result : 0, request_id};
}

static void send_reply(int descriptor, uint64_t request_id, void *reply, int result)
{
    struct fuse_out_header header = create_reply_header(request_id, result);
    /* This fails for a request that takes no reply. */
    (void)!writev(descriptor, (struct iovec[]){{&header, sizeof header}, {reply, header.len - sizeof header}}, 2);
}

static void *serve_device(void *unused)
{
    int descriptor = device, pipe_ends[2];
    if (!is_transport("shared")) {
        descriptor = CHECK(open("/dev/fuse", O_RDWR));
        CHECK(ioctl(descriptor, FUSE_DEV_IOC_CLONE, &device));
    }
    bool uses_splice = is_transport("splice");
    if (uses_splice) {
        CHECK(pipe(pipe_ends));
        CHECK(fcntl(pipe_ends[0], F_SETPIPE_SZ, MAX_WRITE_SIZE));
    }
    struct fuse_in_header *header = malloc(BUFFER_SIZE);
    uint64_t reply[32];
    /* Encryption needs the data in memory, so a spliced request is read from the pipe. */
    while ((!uses_splice || splice(descriptor, NULL, pipe_ends[1], NULL, BUFFER_SIZE, 0) > 0) &&
           read(uses_splice ? pipe_ends[0] : descriptor, header, BUFFER_SIZE) > 0) {
        struct fuse_write_in *arguments = (void *)(header + 1);
        send_reply(descriptor, header->unique, reply, handle_request(header, arguments, arguments + 1, reply));
    }
    return unused;
}

/* Serves one entry of a CPU's queue, on that CPU. */
static void *serve_uring_entry(void *argument)
{
    long cpu_index = (long)argument;
    cpu_set_t cpus = {0};
    CPU_SET(cpu_index, &cpus);
    CHECK(sched_setaffinity(0, sizeof cpus, &cpus));
    struct io_uring_params parameters = {.flags = IORING_SETUP_SQE128 | IORING_SETUP_SINGLE_ISSUER |
                                                  IORING_SETUP_DEFER_TASKRUN};
    int ring = CHECK(syscall(SYS_io_uring_setup, 1, &parameters));
    char *queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *submission = mmap(NULL, 128, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    if (queues == MAP_FAILED || submission == MAP_FAILED)
        err(EXIT_FAILURE, "mmap of a ring");
    struct uring_header header = {0};
    struct iovec buffers[] = {{&header, sizeof header}, {malloc(MAX_WRITE_SIZE), MAX_WRITE_SIZE}};
    for (uint32_t operation = URING_REGISTER;; operation = URING_COMMIT_AND_FETCH) {
        *submission = (struct io_uring_sqe){.opcode = IORING_OP_URING_CMD, .fd = device, .cmd_op = operation,
                                            .addr = (uintptr_t)buffers, .len = 2};
        struct uring_command command = {.commit_id = header.commit_id, .queue_index = cpu_index};
        memcpy((char *)submission + offsetof(struct io_uring_sqe, cmd), &command, sizeof command);
        ++*(atomic_uint *)(queues + parameters.sq_off.tail);
        CHECK(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0));
        unsigned index = (*(atomic_uint *)(queues + parameters.cq_off.head))++ % parameters.cq_entries;
        if ((errno = -((struct io_uring_cqe *)(queues + parameters.cq_off.cqes))[index].res))
            err(EXIT_FAILURE, "FUSE over io_uring");
        struct fuse_in_header *request = (void *)header.in_out;
        int result = handle_request(request, header.operation, buffers[1].iov_base, buffers[1].iov_base);
        struct fuse_out_header reply = create_reply_header(request->unique, result);
        memcpy(header.in_out, &reply, sizeof reply);
        header.payload_size = reply.len - sizeof reply;
    }
}

static void serve_mount(const char *directory)
{
    char options[100];
    device = CHECK(open("/dev/fuse", O_RDWR));
    snprintf(options, sizeof options, "fd=%d,rootmode=40000,user_id=%d,group_id=%d", device, getuid(), getgid());
    CHECK(mount("roofline", directory, "fuse", MS_NOSUID | MS_NODEV, options));
    struct fuse_in_header *header = malloc(BUFFER_SIZE);
    CHECK(read(device, header, BUFFER_SIZE));
    bool uses_uring = is_transport("io_uring");
    if (uses_uring && !(((struct fuse_init_in *)(header + 1))->flags2 & OVER_IO_URING))
        errx(EXIT_FAILURE, "the kernel does not offer FUSE over io_uring");
    /* A pipe holds 1 MiB by default, including the request's header. */
    uint32_t max_write = is_transport("splice") ? MAX_WRITE_SIZE / 2 : MAX_WRITE_SIZE;
    struct fuse_init_out reply = {.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION,
                                  .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_INIT_EXT,
                                  .flags2 = uses_uring ? OVER_IO_URING : 0,
                                  .max_write = max_write, .max_pages = max_write / 4096};
    send_reply(device, header->unique, &reply, sizeof reply);
    for (int index = 0; uses_uring && index < get_nprocs_conf() * ENTRIES_PER_CPU; index++)
        start_thread(serve_uring_entry, index / ENTRIES_PER_CPU);
    for (int index = 1; !uses_uring && index < THREAD_COUNT; index++)
        start_thread(serve_device, 0);
    serve_device(NULL);
    exit(EXIT_SUCCESS);
}

int main(int argc, char **argv)
{
    transport = argc > 3 ? argv[1] : "";
    if (!is_transport("shared") && !is_transport("cloned") && !is_transport("splice") && !is_transport("io_uring"))
        errx(EXIT_FAILURE, "usage: roofline shared|cloned|splice|io_uring DATA_DIRECTORY|- MOUNT_DIRECTORY...");
    data_directory = strcmp(argv[2], "-") ? argv[2] : NULL;
    for (int server_index = 1; data_directory && server_index >= 0; server_index--)
        start_server(server_index);
    for (int index = 3; index < argc; index++)
        if (fork_child())
            serve_mount(argv[index]);
    pause();
}
