"""A guest's serial console, and what is asked through it of a guest that has run out of time."""

import queue
import subprocess
import threading
import time

# qemu then shares its standard input and output between the serial port and its own monitor.
QEMU_OPTIONS = ["-serial", "mon:stdio"]
# Linux 7 prints from a thread, so its log must hold the stacks of all tasks at once.
KERNEL_OPTIONS = "sysrq_always_enabled log_buf_len=1M"
SERIAL_BREAK = "\x01b"  # The key that follows is a SysRq.
SWITCH_TO_MONITOR = "\x01c"
# What to type, and the line that ends the answer.
QUESTIONS = [
    (SERIAL_BREAK + "9", "Loglevel set to 9"),  # Scripts silence the console, since it is slow.
    (SERIAL_BREAK + "l", "Show backtrace of all active CPUs"),
    (SERIAL_BREAK + "t", "Showing busy workqueues"),  # Every task's stack comes before that line.
    # qemu answers even if the kernel cannot. If it does not either, the emulator itself is stuck.
    (SWITCH_TO_MONITOR + "info registers -a\ninfo status\n", "VM status"),
    # Kills every process but init, which then shows the last warnings.
    (SWITCH_TO_MONITOR + SERIAL_BREAK + "i", "script ended with status"),
]
SECONDS_FOR_AN_ANSWER = 30


def _print_lines(lines, seconds, last=None):
    """Until the console ends or a line holds `last`. Returns the text, and whether that was in time."""
    deadline = time.monotonic() + seconds
    text = []
    while (left := deadline - time.monotonic()) > 0:
        try:
            line = lines.get(timeout=left)
        except queue.Empty:
            break
        if line is None:
            lines.put(None)
            return "".join(text), True
        print(line, end="", flush=True)
        text.append(line)
        if last and last in line:
            return "".join(text), True
    return "".join(text), False


def _dump_state(guest, lines):
    print("The guest has run out of time. Its processors and tasks follow.", flush=True)
    answers = ""
    for question, last in QUESTIONS:
        try:
            guest.stdin.buffer.raw.write(question.encode())
        except BrokenPipeError:
            break
        answer, is_answered = _print_lines(lines, SECONDS_FOR_AN_ANSWER, last)
        answers += answer
        if not is_answered:
            print(f"No line has said: {last}", flush=True)
    return answers


def watch_guest(qemu, seconds):
    """Runs that command and prints its console as it comes.

    Returns what came within `seconds`, and the guest's state if it had not ended by then.
    """
    lines = queue.SimpleQueue()
    with subprocess.Popen(qemu, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          errors="replace") as guest:
        def read():
            for line in guest.stdout:
                lines.put(line)
            lines.put(None)

        reader = threading.Thread(target=read)
        reader.start()
        try:
            console, has_ended = _print_lines(lines, seconds)
            state = "" if has_ended else _dump_state(guest, lines)
        finally:
            guest.kill()
            reader.join()
    return console, state
