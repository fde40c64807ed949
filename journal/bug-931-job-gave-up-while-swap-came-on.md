# Bug 931: a job gave up on an agent that was turning swap on

Status: fixed. Found by: the sweep's timed test, on a busy machine.

**How it showed.** `spillway run` ended with "the agent was silent for 20 s; is it paused?". The agent was well, and its swap came on after 24 s.

**Cause.** The agent answers the first container only once swap is on. A server has 60 s to start, and the client waited for 20.
Meanwhile `swap on` looked for the server every 2 ms, on the processor that the server needed.

**Fix.** After 20 s the client asks for the status. If that comes within 5 s it repeats its request, up to four times. `swap on` looks every 20 ms.

**Cost.** A job whose agent is paused fails after 25 s, not 20.

**Test.** `test_a_job_starts_though_swap_is_slow_to_be_turned_on`.
