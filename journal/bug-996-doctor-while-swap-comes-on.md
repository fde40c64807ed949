# Bug 996: just after a start, `doctor` said that swap had no server

Status: fixed. Found by: `make test-package`, once it used the default engine.

**Cause.** The agent is ready before swap is on, and `doctor` took a folder with no server yet for one whose server had died.

**Fix.** Until a first server has served or failed, it warns that swap is being turned on. That costs nothing.

**Test.** `swap/test_default_engine.py::test_the_doctor_finds_no_fault_while_swap_comes_on`.
