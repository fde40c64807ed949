"""Guests whose cluster pages with the pager."""

from functools import partial

from harness import vm

run_in_vm = partial(vm.run_in_vm, kernel="7.x", cluster=["--set", 'engine = "userfaultfd"'])
