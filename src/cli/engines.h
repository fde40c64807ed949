#pragma once

#include "control/engine.h"
#include "doctor/engine_checks.h"
#include "engine/engine.h"

// The one place that knows both engines.
namespace spillway {

// The engine with which the agent's host pages.
Result<std::unique_ptr<engine::Engine>> engine_of(const Path& agent_socket);

doctor::EngineChecks checks_of(EngineKind engine);

// An agent needs this whichever engine it has, since the agent before it may have had the other.
std::unique_ptr<engine::Cleanup> start_engine_cleanup(Clock& clock, const Path& agent_socket);

}  // namespace spillway
