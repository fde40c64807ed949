#pragma once

#include <cstdlib>
#include <string>

// Switches for an experiment: SPILLWAY_TRIAL=",name,other," turns those on.
#define TRIAL(name)                                                              \
  ([] {                                                                          \
    static const char* const trials_ = std::getenv("SPILLWAY_TRIAL");            \
    static const bool on_ =                                                      \
        trials_ && std::string(trials_).find("," name ",") != std::string::npos; \
    return on_;                                                                  \
  }())
