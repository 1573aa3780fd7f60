// Preloaded into a node by trace.rs. While the file "wrong-clock" exists, the system's clock is a day behind.

#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && access("wrong-clock", F_OK) == 0) time->tv_sec -= 24 * 60 * 60;
    return result;
}
