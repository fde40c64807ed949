#pragma once

#include <memory>

#include "doctor/engine_checks.h"
#include "engine/engine.h"

// All that the rest of Spillway may know of the pager.
namespace spillway::pager {

// `run` and `attach` on a host whose engine is "userfaultfd": the calling process becomes the
// container's pager, with a volume of its own.
std::unique_ptr<engine::Engine> make_engine();

doctor::EngineChecks doctor_checks();

// For the agent. It cleans up after pagers that were killed together with their watchdogs.
std::unique_ptr<engine::Cleanup> start_cleanup(Clock& clock, const Path& agent_socket);

}  // namespace spillway::pager
