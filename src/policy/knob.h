#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double v = std::getenv("SPW_" name) ? std::atof(std::getenv("SPW_" name)) : (usual); return v; }())
