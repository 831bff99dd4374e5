// Preloaded into a node, this makes some of its writes to a store in a directory slow.
//
// While the file that SLOW_STORE names holds "N MS", the first of every N writes takes MS milliseconds longer.
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_object(int fd) {
    char link[32], path[4096] = "";
    struct stat file;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && readlink(link, path, sizeof path - 1) > 0 &&
           strstr(path, "/store/");
}

int fsync(int fd) {
    static atomic_uint writes;
    unsigned every, ms;
    FILE *setting = is_object(fd) ? fopen(getenv("SLOW_STORE"), "re") : NULL;
    if (setting) {
        int is_slow = fscanf(setting, "%u %u", &every, &ms) == 2 && writes++ % every == 0;
        fclose(setting);
        if (is_slow) usleep(1000 * ms);
    }
    return syscall(SYS_fsync, fd);
}
