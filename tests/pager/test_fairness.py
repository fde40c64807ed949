"""No thread waits for ever while others get room. See programs/scenes/fairness.cc."""

from harness import MIB
from harness.puppet import PROGRAMS, preloading


def test_first_touches_get_room_among_endless_page_ins(contain):
    # With eviction slowed, page-ins want room faster than it is made, on any machine.
    container = contain(64 * MIB, PROGRAMS / "scenes", "first_touches_get_room_among_endless_page_ins", 64,
                        wrapper=preloading("slow_moving"))
    assert container.finish(90).status == 0
