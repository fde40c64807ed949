"""Which of the hazards each engine is held to."""

from harness.puppet import hazard_names

# These demand what only the pager does: that a call is refused, that pages which it cannot handle stay
# resident, or that a mapping is registered with a userfaultfd.
OF_THE_PAGER_ALONE = ("only_threads_spawns_and_leak_checkers_share_memory",
                      "recvmmsg_waits_for_all_of_one_record_at_most",
                      "vmsplice_is_offered_any_private_memory_but_little_shared",
                      "read_only_memory_comes_back_and_stays",
                      "cold_shared_pages_are_none_of_those_that_a_mapping_could_grow_over",
                      "cold_shared_pages_are_none_of_those_that_an_unpaged_process_maps",
                      "churning_mapping_calms_down")


def hazards_for(engine):
    return [name for name in hazard_names() if engine != "swap" or name not in OF_THE_PAGER_ALONE]
