"""A program that reads its helper's staging area. See programs/scenes/read_lanes.cc."""

from harness import MIB
from harness.puppet import PROGRAMS


def test_a_read_of_a_lane_does_not_pass_for_a_moved_page(contain):
    scene = "lane_is_read_while_a_debugger_stops_the_helper"
    assert contain(32 * MIB, PROGRAMS / "scenes", scene, 32).finish().status == 0
