// Preloaded into a node by disk_failures.rs. While the file FAULT_TRIGGER exists, the calls that FAULT_CALLS names
// fail on every file whose path contains FAULT_PATH: "sync" with EIO, and "write" with ENOSPC. "group-sync" is
// like "sync", but only for a log segment whose header names a group commit in progress.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static int has_unsynced_group(int descriptor) {
    unsigned long long ends[2];
    return pread(descriptor, ends, sizeof ends, 0) == sizeof ends && ends[0] < ends[1];
}

static int is_failing(const char *calls, int descriptor) {
    if (strcmp(calls, "sync") == 0 && strcmp(getenv("FAULT_CALLS"), "group-sync") == 0) {
        calls = has_unsynced_group(descriptor) ? "group-sync" : calls;
    }
    if (strcmp(getenv("FAULT_CALLS"), calls) != 0 || access(getenv("FAULT_TRIGGER"), F_OK) != 0) return 0;
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAULT_PATH")) != NULL;
}

#define WRAP(type, name, calls, error, parameters, arguments)          \
    type name parameters {                                             \
        if (is_failing(calls, descriptor)) return errno = error, -1;   \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

WRAP(int, fsync, "sync", EIO, (int descriptor), (descriptor))
WRAP(int, fdatasync, "sync", EIO, (int descriptor), (descriptor))
WRAP(ssize_t, write, "write", ENOSPC, (int descriptor, const void *data, size_t length), (descriptor, data, length))
WRAP(ssize_t, writev, "write", ENOSPC, (int descriptor, const struct iovec *parts, int count), (descriptor, parts, count))
WRAP(ssize_t, pwrite, "write", ENOSPC, (int descriptor, const void *data, size_t length, off_t offset),
     (descriptor, data, length, offset))
WRAP(ssize_t, pwrite64, "write", ENOSPC, (int descriptor, const void *data, size_t length, off64_t offset),
     (descriptor, data, length, offset))
