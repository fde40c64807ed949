"""How a guest has ended, in one line for a reader who is shown nothing else."""

import re

LONGEST_LINE = 360


class GuestStatus(int):
    """A script's exit status, which says why it is not 0 wherever an assertion shows it."""

    reason = ""

    def __repr__(self):
        return f"{int(self)} ({self.reason})" if self else "0"

    __str__ = int.__repr__


def _last(pattern, text):
    return "".join(re.findall(pattern, text, re.MULTILINE)[-1:]).strip()


def _blocked_tasks(state):
    tasks = []
    for name, trace in re.findall(r"task:(\S+) +state:D(.*?)</TASK>", state, re.DOTALL):
        frames = [frame for frame in re.findall(r"\] +(\w+)[\w.]*\+0x", trace) if "schedule" not in frame]
        tasks.append(f"{name} in {'<'.join(frames[:2])}")
    return ", ".join(list(dict.fromkeys(tasks))[:2])


def describe(ending, console, state=""):
    """`state` is what a guest that had run out of time has answered."""
    check = _last(r"^check: (.*)", console)
    cause = (_last(r"^FAILED: (.*)", console) or _last(r"(Kernel panic.*)", console)
             or "last said: " + _last(r"^(?!script ended|check: |log: |\[ *[\d.]+\] reboot)(.*\S.*)", console))
    blocked = _blocked_tasks(state)
    warning = _last(r" ((?:warning|error|critical): .*)", console + state)
    parts = [f"{ending} in {check}" if check else ending, cause[:200], blocked and f"blocked: {blocked}",
             warning or "no warning"]
    return "; ".join(filter(None, parts))[:LONGEST_LINE]


def status_of(console, state, seconds, seconds_taken):
    """Raises RuntimeError if the script has not reported one."""
    ended = re.search(r"^script ended with status (\d+)", console, re.MULTILINE)
    if not ended:
        ending = (f"the guest had not finished after {seconds} s" if seconds_taken >= seconds
                  else f"the guest crashed after {seconds_taken:.0f} s")
        raise RuntimeError(describe(ending, console, state))
    status = GuestStatus(ended[1])
    status.reason = describe(f"ended after {seconds_taken:.0f} s", console)
    return status
