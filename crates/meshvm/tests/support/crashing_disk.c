// Preloaded into a node by formats/conversion.rs. The process exits with 9 in place of its sync, rename or removal
// number CRASH_INDEX, counted from 0. If it gets as far as to listen, it exits with 0.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

static int call_count;

#define WRAP(name, parameters, arguments)                                                                     \
    int name parameters {                                                                                     \
        if (__atomic_fetch_add(&call_count, 1, __ATOMIC_SEQ_CST) == atoi(getenv("CRASH_INDEX"))) _exit(9); \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name))arguments;                                         \
    }

WRAP(fsync, (int descriptor), (descriptor))
WRAP(fdatasync, (int descriptor), (descriptor))
WRAP(rename, (const char *source, const char *destination), (source, destination))
WRAP(unlink, (const char *path), (path))

int listen(int descriptor, int backlog) { _exit(0); }
