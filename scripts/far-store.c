// Preloaded into a server, this makes a store in a directory as slow to read as a service across a network.
//
// If FAR_STORE holds "MS MB", each read takes MS milliseconds, and all reads of one process share MB megabytes a second.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int is_in_store(int fd) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/");
}

// Returns the microseconds until the link has carried these bytes. They cross it in slices, so large reads let small ones pass.
static double cross(double bytes, double megabytes) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static double free_at;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    double now = 1e6 * time.tv_sec + time.tv_nsec / 1e3;
    pthread_mutex_lock(&lock);
    free_at = (free_at > now ? free_at : now) + bytes / megabytes;
    double wait = free_at - now;
    pthread_mutex_unlock(&lock);
    return wait;
}

ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    const ssize_t slice = 64 << 10, length = syscall(SYS_pread64, fd, buffer, count, offset);
    const char *setting = getenv("FAR_STORE");
    double ms, megabytes;
    if (length > 0 && setting && sscanf(setting, "%lf %lf", &ms, &megabytes) == 2 && is_in_store(fd)) {
        usleep(1000 * ms);
        for (ssize_t left = length; left > 0; left -= slice) usleep(cross(left < slice ? left : slice, megabytes));
    }
    return length;
}
