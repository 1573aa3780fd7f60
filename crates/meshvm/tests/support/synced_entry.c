// Preloaded into a node by recovery/replacements.rs. Creates the file SYNC_MARKER once a directory that has the entry
// SYNCED_ENTRY is synced. Until then, a power cut could drop that entry.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

int fsync(int descriptor) {
    if (faccessat(descriptor, getenv("SYNCED_ENTRY"), F_OK, 0) == 0) close(creat(getenv("SYNC_MARKER"), 0600));
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}
