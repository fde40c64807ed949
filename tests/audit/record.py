"""What a trial saw. Times are CLOCK_MONOTONIC, which all processes share."""

from dataclasses import dataclass, field
from typing import NamedTuple

ZEROS = 0
GARBAGE = -1


class Request(NamedTuple):
    """One NBD request. A page's value is the number of the write that made it, ZEROS or GARBAGE."""

    kind: str  # "read", "write" or "trim".
    first_page: int
    values: list  # One for each page: what was sent, or what came back.
    sent: float
    answered: float  # Infinite if it never was.
    ok: bool


class Run(NamedTuple):
    """One checked program under `spillway run`."""

    command: str
    began: float
    ended: float
    status: int | None  # None if it hung.
    last_words: str
    program: str = ""  # The function of programs.py that chose the command.
    report: dict = {}  # That of `spillway run --report`.


class Refusal(NamedTuple):
    """A `spillway run` that gave up for want of an agent."""

    host: str
    began: float
    ended: float
    last_words: str


class Outage(NamedTuple):
    """From just before an agent was killed until the next one answered."""

    host: str
    began: float
    ended: float


class Reclaim(NamedTuple):
    host: str
    began: float
    seconds: float
    kept_bytes: int  # By the kernel's count, above what the agent held when it lent nothing.


class Recovery(NamedTuple):
    """The wait, after an episode's faults had ended, until every volume was protected again."""

    episode: str
    began: float
    seconds: float
    lost_bytes: int  # As the volumes' hosts report it.


class Release(NamedTuple):
    """The wait until donors held no memory for borrowers that had ended, or were asked to leave."""

    cause: str
    began: float
    seconds: float


class Account(NamedTuple):
    """What a quiet device could not read, page by page, beside what its status owned up to."""

    device: str
    time: float
    unreadable_bytes: int
    lost_bytes: int


@dataclass
class Record:
    began: float
    beyond_model: list = field(default_factory=list)  # Of (start of episode, end of recovery).
    faults: list = field(default_factory=list)  # Of (time, description).
    requests: dict = field(default_factory=dict)  # A list of Requests for each device.
    runs: list = field(default_factory=list)
    refusals: list = field(default_factory=list)
    outages: list = field(default_factory=list)
    reclaims: list = field(default_factory=list)
    recoveries: list = field(default_factory=list)
    releases: list = field(default_factory=list)
    accounts: list = field(default_factory=list)
    crashes: list = field(default_factory=list)  # Of (time, description).
    counters: dict = field(default_factory=dict)  # By agent's pid: which rare paths were taken.
    logs: str = ""
