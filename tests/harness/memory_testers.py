"""Commands for other people's memory testers, sized for a limit of 64 MiB."""

# Locked memory can't be paged, and these tools lock all they can.
WITHOUT_LOCKING = "prlimit --memlock=0 setpriv --inh-caps=-ipc_lock --bounding-set=-ipc_lock"
STRESS = "stress-ng --verify --oomable --timeout 4 --temp-path /var/tmp"
TOOLS = {
    "vm": f"{STRESS} --vm 2 --vm-bytes 128M --vm-keep",
    "mmap": f"{STRESS} --mmap 2 --mmap-bytes 128M",
    "mremap": f"{STRESS} --mremap 2 --mremap-bytes 192M",
    "malloc": f"{STRESS} --malloc 2 --malloc-bytes 64K --malloc-max 8192 --malloc-touch",
    "fork": f"{STRESS} --fork 2 --fork-max 4 --vm 1 --vm-bytes 96M --vm-keep",
    # The mask keeps the eight tests that take one pass; the address test always runs.
    "memtester": "env MEMTESTER_TEST_MASK=0xff memtester 72M 1",
}
