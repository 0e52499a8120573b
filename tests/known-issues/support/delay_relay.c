// Relays Ethernet frames between two new tap devices, and delays each by DELAY_MS.
// usage: delay_relay TAP_A TAP_B DELAY_MS [PEER_ADDRESS]. With PEER_ADDRESS, only IPv4 packets to or from it are delayed.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

// The sizes of the virtio and Ethernet headers, and the offset of the source address in an IPv4 header.
#define SOURCE_OFFSET (10 + 14 + 12)

struct frame { struct frame *next; double due_ms; int destination, length; char data[]; };

static double get_time_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int open_tap(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(descriptor, TUNSETIFF, &request) || ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) { perror(name); exit(2); }
    return descriptor;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 4) return 2;
    in_addr_t peer = argument_count > 4 ? inet_addr(arguments[4]) : 0;
    struct pollfd taps[2] = {{open_tap(arguments[1]), POLLIN}, {open_tap(arguments[2]), POLLIN}};
    struct frame *head = NULL, *tail = NULL;
    static char buffer[70000];
    puts("ready");
    fflush(stdout);
    alarm(3600);
    for (;;) {
        double remaining_ms = head ? head->due_ms - get_time_ms() : 1000;
        poll(taps, 2, remaining_ms > 0 ? (int)remaining_ms + 1 : 0);
        for (int index = 0; index < 2; index++)
            for (int length; (length = read(taps[index].fd, buffer, sizeof buffer)) > 0;) {
                if (peer && memcmp(buffer + SOURCE_OFFSET, &peer, 4) && memcmp(buffer + SOURCE_OFFSET + 4, &peer, 4)) {
                    (void)!write(taps[1 - index].fd, buffer, length);
                    continue;
                }
                struct frame *frame = malloc(sizeof *frame + length);
                *frame = (struct frame){NULL, get_time_ms() + atof(arguments[3]), taps[1 - index].fd, length};
                memcpy(frame->data, buffer, length);
                if (head) tail->next = frame; else head = frame;
                tail = frame;
            }
        while (head && head->due_ms <= get_time_ms()) {
            struct frame *frame = head;
            head = frame->next;
            (void)!write(frame->destination, frame->data, frame->length);
            free(frame);
        }
    }
}
